package io.seqstore.tests.rest;

import static io.seqstore.tests.harness.ClientManual.readExample;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.seqstore.cli.cluster.PortReservation;
import io.seqstore.tests.Polling;
import io.seqstore.tests.cli.CommandResult;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.search.OpenSearchServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the unmodified programs that {@code scripts/install-test-tools} installs. */
@Tag("external")
@EnabledIfEnvironmentVariable(named = "SEQSTORE_TEST_TOOLS", matches = ".+")
class ExternalClientsIT extends SharedCluster {
    private static final String TOOLS = System.getenv("SEQSTORE_TEST_TOOLS");
    private static final String SCRIPTS = "src/test/resources/clients/";

    private final List<Process> processes = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void stopPrograms() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    @ParameterizedTest
    @CsvSource({"python-8,elasticsearch", "python-9,elasticsearch", "python-8,opensearchpy"})
    void servesPythonClient(String environment, String module) throws Exception {
        runProgram(
                TOOLS + "/" + environment + "/bin/python",
                SCRIPTS + "python_client.py",
                module,
                first.client().getBaseUrl(),
                environment + module);
    }

    @ParameterizedTest
    @ValueSource(strings = {"elasticsearch-8", "elasticsearch-9"})
    void servesJavaScriptClient(String module) throws Exception {
        runProgram(
                "node",
                SCRIPTS + "javascript-client.cjs",
                TOOLS + "/javascript/node_modules/" + module,
                first.client().getBaseUrl(),
                module);
        assertThat(second.countDocuments(module)).isEqualTo(2500);
    }

    @Test
    void migratesIndexFromOpenSearchWithElasticdump() throws Exception {
        String elasticdump = TOOLS + "/javascript/node_modules/.bin/elasticdump";
        String destination = first.client().getBaseUrl() + "/migrated";
        try (OpenSearchServer openSearch = OpenSearchServer.start()) {
            RestChecker source = new RestChecker(openSearch.getClient());
            source.sendRequest("PUT /migrated {'mappings':{'properties':{'address':{'type':'ip'}}}}");
            source.sendRequest(IntStream.range(0, 1200)
                    .mapToObj(i -> "{'index':{}}\n{'number':" + i + ",'address':'10.0.0." + (i % 256)
                            + "','message':'línea'}\n")
                    .collect(Collectors.joining("", "POST /migrated/_bulk?refresh=true ", "")));
            for (String type : List.of("mapping", "data")) {
                runProgram(
                        elasticdump,
                        "--input=" + source.client().getBaseUrl() + "/migrated",
                        "--output=" + destination,
                        "--type=" + type,
                        "--limit=500");
            }
            runProgram(elasticdump, "--input=" + destination, "--output=" + destination + "-copy", "--limit=500");
            String search = "/_search?size=2000&sort=number&filter_path=hits.hits._id,hits.hits._source";
            JsonNode expectedHits = source.sendRequest("GET /migrated" + search);
            assertThat(expectedHits.findValues("_id")).hasSize(1200);
            assertThat(second.sendRequest("GET /migrated" + search)).isEqualTo(expectedHits);
            assertThat(second.sendRequest("GET /migrated-copy" + search)).isEqualTo(expectedHits);
            assertThat(second.sendRequest("GET /migrated/_mapping"))
                    .isEqualTo(source.sendRequest("GET /migrated/_mapping"));
        }
    }

    @Test
    void migratesDataStreamFromOpenSearchWithElasticdump() throws Exception {
        try (OpenSearchServer openSearch = OpenSearchServer.start()) {
            RestChecker source = new RestChecker(openSearch.getClient());
            for (RestChecker target : List.of(source, first)) {
                target.sendRequest("PUT /_index_template/copied {'index_patterns':['logs-copied-*'],'data_stream':{}}");
            }
            source.sendRequest(IntStream.range(0, 3000)
                    .mapToObj(i -> "{'create':{}}\n{'@timestamp':'2026-01-01T00:00:00Z','number':" + i + "}\n")
                    .collect(Collectors.joining("", "POST /logs-copied-default/_bulk?refresh=true ", "")));

            // The second pass stands for a copy that is repeated after an interruption.
            for (int pass = 0; pass < 2; pass++) {
                runProgram(
                        TOOLS + "/javascript/node_modules/.bin/elasticdump",
                        "--input=" + source.client().getBaseUrl() + "/logs-copied-default",
                        "--output=" + first.client().getBaseUrl() + "/logs-copied-default",
                        "--type=data",
                        "--limit=1000");
            }

            String search =
                    "GET /logs-copied-default/_search?size=5000&sort=number&filter_path=hits.hits._id,hits.hits._source";
            assertThat(second.countDocuments("logs-copied-default")).isEqualTo(3000);
            assertThat(second.sendRequest(search)).isEqualTo(source.sendRequest(search));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"pino", "winston"})
    void storesEveryLineOfANodeLoggingLibrary(String library) throws Exception {
        String index = "logs-" + library + "-default";
        startProgram(
                "node",
                SCRIPTS + "log-transport.cjs",
                TOOLS + "/log-transports/node_modules",
                library,
                first.client().getBaseUrl(),
                index,
                "1000");

        Polling.waitUntil("all lines", () -> second.countDocuments(index + "*") >= 1000);

        assertThat(second.sendRequest("GET /" + index + "/_search?size=2000").findValuesAsText("number"))
                .hasSize(1000)
                .doesNotHaveDuplicates();
    }

    @Test
    void documentedMigrationKeepsDynamicFieldsDynamic() throws Exception {
        Path script = Files.writeString(directory.resolve("copy_index.py"), readExample("import simplejson"));
        try (TestCluster source = TestCluster.start(1)) {
            RestChecker node = new RestChecker(source.getClient());
            node.sendRequest("PUT /variants {'settings':{'number_of_replicas':0,'mapping.total_fields.limit':1234}}");
            node.sendRequest("PUT /variants/_doc/1?refresh {'status':200}");
            node.sendRequest("PUT /variants/_doc/2?refresh {'status':'timeout'}");

            runProgram(
                    TOOLS + "/python-8/bin/python",
                    script.toString(),
                    node.client().getBaseUrl(),
                    first.client().getBaseUrl(),
                    "variants");
        }

        second.sendRequest("POST /variants/_refresh");
        second.checkResponse("GET /variants/_count?q=status:timeout", 200, "{'count':1}");
        assertThat(second.sendRequest("GET /variants/_settings").findValuesAsText("limit"))
                .containsExactly("1234");
    }

    @Test
    void documentedMigrationKeepsEverySource() throws Exception {
        Path script = Files.writeString(directory.resolve("copy_index.py"), readExample("import simplejson"));
        String source =
                "{\"@timestamp\": \"2026-01-01T00:00:00Z\", \"id\": 1799443200123456789, \"ratio\": 2.0, \"rate\": 1.2345678E7,"
                        + " \"price\": 0.12345678901234567890, \"trace\": \"12345678901234567890123456789012\"}";
        try (OpenSearchServer openSearch = OpenSearchServer.start()) {
            JsonClient oldClient = openSearch.getClient();
            oldClient
                    .put("/_index_template/exact", Map.of("index_patterns", "logs-exact-*", "data_stream", Map.of()))
                    .requireSuccess();
            for (String document :
                    List.of("exact/_create/1?refresh&routing=a", "logs-exact-default/_create/1?refresh")) {
                oldClient.put("/" + document, source).requireSuccess();
                String name = document.substring(0, document.indexOf('/'));
                // The second pass stands for a copy that is repeated after an interruption.
                for (int pass = 0; pass < 2; pass++) {
                    runProgram(
                            TOOLS + "/python-8/bin/python",
                            script.toString(),
                            oldClient.getBaseUrl(),
                            first.client().getBaseUrl(),
                            name);
                }

                assertThat(second.countDocuments(name + "*")).isOne();
                assertThat(second.client().get("/" + name + "*/_search").text()).contains(source);
            }
            assertThat(second.client().get("/exact/_search").text()).contains("\"_routing\":\"a\"");

            oldClient.post("/logs-exact-default/_rollover").requireSuccess();
            oldClient
                    .put("/logs-exact-default/_create/1?refresh", Map.of("@timestamp", 1))
                    .requireSuccess();
            first.sendRequest("PUT /_data_stream/logs-exact-default");
            runMigration(oldClient, "logs-exact-default").requireStatus(0);
            assertThat(second.countDocuments("logs-exact-default*")).isEqualTo(2);
            assertThat(second.sendRequest("GET /logs-exact-default-old-000002/_ilm/explain")
                            .findValuesAsText("policy"))
                    .containsExactly("logs");

            oldClient
                    .put("/exact/_doc/1?refresh&routing=a", Map.of("@timestamp", 1))
                    .requireSuccess();
            assertThat(runMigration(oldClient, "exact").requireStatus(1)).containsOnlyOnce("not copied");
        }
    }

    @Test
    void documentedMigrationKeepsTheFractionsOfADataStream() throws Exception {
        try (TestCluster oldCluster = TestCluster.builder(1).start();
                OpenSearchServer openSearch = OpenSearchServer.start()) {
            int sourceNumber = 0;
            for (JsonClient oldClient : List.of(openSearch.getClient(), oldCluster.getClient())) {
                String name = "logs-fractions-" + sourceNumber++;
                RestChecker source = new RestChecker(oldClient);
                for (RestChecker node : List.of(source, first)) {
                    node.sendRequest(
                            "PUT /_index_template/t {'index_patterns':'logs-fractions-*','priority':500,'data_stream':{},'template':{'settings':{'number_of_shards':3,'number_of_replicas':0}}}");
                }
                int id = 0;
                for (String duration : "0.5 0 0 0 0 0 0 0.25 0.75 rollover 9007199254740993".split(" ")) {
                    source.sendRequest(
                            duration.equals("rollover")
                                    ? "POST /" + name + "/_rollover"
                                    : "PUT /%s/_create/%d?refresh {'@timestamp':'2027-01-01','duration':%s}"
                                            .formatted(name, id++, duration));
                }

                for (int pass = 0; pass < 2; pass++) {
                    runMigration(oldClient, name).requireStatus(0);
                    assertThat(second.countDocuments(name + "*")).isEqualTo(10);
                    second.checkResponse("GET /" + name + "*/_count?q=duration:0", 200, "{'count':6}");
                    second.checkResponse("GET /" + name + "*/_count?q=duration:9007199254740992", 200, "{'count':0}");
                }
            }
        }
    }

    @Test
    void documentedMigrationCopiesAConflictingIndexUnderAnotherName() throws Exception {
        try (OpenSearchServer openSearch = OpenSearchServer.start()) {
            new RestChecker(openSearch.getClient())
                    .sendRequest("PUT /live/_doc/1?refresh {'duration':0.5,'time':'2027/01/02 10:00:00'}");
            first.sendRequest("PUT /live/_doc/2?refresh {'duration':1}");

            assertThat(runMigration(openSearch.getClient(), "live").requireStatus(1))
                    .contains("[long] to [float]", "NEW_NAME")
                    .doesNotContain("Traceback");
            runMigration(openSearch.getClient(), "live", "live-old").requireStatus(0);

            assertThat(second.countDocuments("live-old")).isOne();
            second.checkResponse("GET /live-old/_count?q=duration:0.5", 200, "{'count':1}");

            new RestChecker(openSearch.getClient())
                    .sendRequest("PUT /analyzed {'settings':{'analysis.analyzer.default.type':'whitespace'}}");
            assertThat(runMigration(openSearch.getClient(), "analyzed").requireStatus(1))
                    .contains("analyzer.default");
        }
    }

    @Test
    void documentedMigrationKeepsAFieldThatFollowedAStaticMapping() throws Exception {
        first.sendRequest("PUT /toggled/_doc/1 {'message':'start'}");
        first.sendRequest("PUT /toggled/_mapping {'dynamic':false}");
        first.sendRequest("PUT /toggled/_doc/2 {'status':404}");
        first.sendRequest("PUT /toggled/_mapping {'dynamic':true}");
        first.sendRequest("PUT /toggled/_doc/3?refresh {'status':200}");
        first.sendRequest("PUT /toggled/_doc/4?refresh {'status':'timeout'}");

        runMigration(first.client(), "toggled", "toggled-copy").requireStatus(0);

        assertThat(second.countDocuments("toggled-copy")).isEqualTo(4);
        second.checkResponse("GET /toggled-copy/_count?q=timeout", 200, "{'count':1}");
        second.checkResponse("GET /toggled-copy/_count?q=status:404", 200, "{'count':0}");
    }

    @Test
    void documentedMigrationRefusesATemplateThatWouldDropVariants() throws Exception {
        String mapping = "{'dynamic':false,'properties':{'status':{'type':'long'}}}";
        first.sendRequest("PUT /templated/_doc/1?refresh {'status':200}");
        first.sendRequest("PUT /templated/_doc/2?refresh {'status':'timeout'}");
        first.sendRequest("PUT /templated/_mapping " + mapping);
        first.sendRequest("PUT /_template/templated {'index_patterns':'templated-*','mappings':" + mapping + "}");

        assertThat(runMigration(first.client(), "templated", "templated-copy").requireStatus(1))
                .contains("status", "NEW_NAME");
    }

    @Test
    void documentedMigrationKeepsTheDefaultFields() throws Exception {
        first.sendRequest("PUT /defaults {'settings':{'query.default_field':['a','b']}}");
        first.sendRequest("PUT /defaults/_doc/1?refresh {'b':'included','c':'excluded'}");

        runMigration(first.client(), "defaults", "defaults-copy").requireStatus(0);

        assertThat(second.countDocuments("defaults-copy")).isOne();
        second.checkResponse("GET /defaults-copy/_count?q=included", 200, "{'count':1}");
        second.checkResponse("GET /defaults-copy/_count?q=excluded", 200, "{'count':0}");
    }

    @Test
    void copiesOfAnIndexRestoredBeforeTheFinalizationKeepItsMappingVersions() throws Exception {
        try (TestCluster upgraded = TestCluster.builder(1)
                .withSetting("path.repo", directory.toString())
                .withClassPath(ReleaseBuild.getClassPath("0.3.0"))
                .start()) {
            upgraded.stopNodes("node-1");
            upgraded.setClassPath("node-1", System.getProperty("java.class.path"));
            upgraded.startNodes("node-1");
            upgraded.waitForGreen();
            RestChecker node = new RestChecker(upgraded.getClient());
            node.sendRequest("PUT /_snapshot/backup {'type':'fs','settings':{'location':'backup'}}");
            node.sendRequest("PUT /generation-0/_doc/1?refresh {'status':200}");
            node.sendRequest(
                    "PUT /generation-0/_mapping {'properties':{'status':{'type':'long','fields':{'raw':{'type':'keyword'}}}}}");
            node.sendRequest("PUT /generation-0/_doc/2?refresh {'status':200}");

            for (int number = 0; number < 2; number++) {
                node.sendRequest("PUT /_snapshot/backup/%1$d?wait_for_completion=true {'indices':'generation-%1$d'}"
                        .formatted(number));
                node.sendRequest(
                        "POST /_snapshot/backup/%1$d/_restore?wait_for_completion=true {'rename_pattern':'%1$d','rename_replacement':'%2$d'}"
                                .formatted(number, number + 1));
            }
            runMigration(node.client(), "generation-1").requireStatus(0);

            assertThat(second.countDocuments("generation-1")).isEqualTo(2);
            assertThat(List.of(
                            node.sendRequest("GET /generation-2/_count?q=status.raw:200"),
                            second.sendRequest("GET /generation-1/_count?q=status.raw:200")))
                    .extracting(response -> response.required("count").asInt())
                    .containsExactly(1, 1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0"})
    void documentedMigrationKeepsTheVariantsOfThePreviousRelease(String release) throws Exception {
        try (TestCluster previous = TestCluster.builder(1)
                .withClassPath(TOOLS + "/seqstore-" + release + "/cli/target/lib/*")
                .start()) {
            RestChecker node = new RestChecker(previous.getClient());
            String name = "previous-" + release;
            node.sendRequest("PUT /" + name + " {'mappings':{'properties':{'port':{'type':'long'}}}}");
            node.sendRequest("PUT /" + name + "/_doc/1?refresh {'status':200,'error':{'rate':0.5}}");
            node.sendRequest("PUT /" + name + "/_doc/2?refresh {'status':'timeout','port':'none','error':'refused'}");
            node.sendRequest("PUT /" + name + "/_doc/1?refresh {'status':200,'error':{'rate':0}}");
            node.sendRequest("PUT /" + name + "/_doc/3?refresh {'error':{'rate':0.5,'text':'reset'},'No.':1}");

            for (int pass = 0; pass < 2; pass++) {
                runMigration(node.client(), name).requireStatus(0);

                assertThat(second.countDocuments(name)).isEqualTo(3);
                for (RestChecker checker : List.of(node, second)) {
                    assertThat(Stream.of("timeout", "none", "error:refused", "error.text:reset", "error.rate:0")
                                    .map(query -> checker.sendRequest("GET /" + name + "/_count?q=" + query)
                                            .required("count")
                                            .asInt()))
                            .containsExactly(1, 0, 1, 1, 1);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"0.5,0", "1,1"})
    void documentedMigrationAddsMembersToAScalarOfTheSameType(String value, int exitStatus) throws Exception {
        String name = "members-" + exitStatus;
        first.sendRequest("PUT /" + name + "/_doc/1?refresh {'error':0.25}");
        first.sendRequest("PUT /" + name + "/_doc/2?refresh {'error':{'code':5}}");
        first.sendRequest("PUT /" + name + "/_mapping {'properties':{'port':{'type':'long'}}}");
        first.sendRequest("PUT /" + name + "-copy/_doc/3?refresh {'error':" + value + "}");

        runMigration(first.client(), name, name + "-copy").requireStatus(exitStatus);

        assertThat(second.countDocuments(name + "-copy")).isEqualTo(exitStatus == 0 ? 3 : 1);
        for (String query : List.of("error:0.25", "error.code:5")) {
            second.checkResponse("GET /" + name + "-copy/_count?q=" + query, 200, "{'count':" + (1 - exitStatus) + "}");
        }
    }

    /** The template differs from the first mapping version of the source, or only from the second. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            explicit | {'properties':{'status':{'type':'long'}}}
            static   | {'dynamic':false}
            retyped  | {'properties':{'status':{'type':'keyword'}}}
            analyzed | {'properties':{'text':{'type':'text','analyzer':'english'}}}
            later    | {'properties':{'port':{'type':'keyword'}}}
            """)
    void documentedMigrationCopiesNothingUnderAChangedTemplate(String suffix, String mapping) throws Exception {
        String name = "source-" + suffix;
        first.sendRequest("PUT /" + name + "/_doc/1?refresh {'status':200,'text':'started'}");
        first.sendRequest("PUT /" + name + "/_doc/2?refresh {'status':'timeout'}");
        first.sendRequest("PUT /" + name + "/_mapping {'properties':{'port':{'type':'long'}}}");
        first.sendRequest(
                "PUT /_template/%1$s {'index_patterns':'%1$s-copy','mappings':%2$s}".formatted(name, mapping));

        assertThat(runMigration(first.client(), name, name + "-copy").requireStatus(1))
                .contains("NEW_NAME");
        runMigration(first.client(), name, name + "-renamed").requireStatus(0);

        assertThat(second.countDocuments(name + "-*")).isEqualTo(2);
        second.checkResponse("GET /" + name + "-*/_count?q=timeout", 200, "{'count':1}");
    }

    /** A lost response would pin the bulk to the index that it names, which can have rolled over long ago. */
    @ParameterizedTest
    @ValueSource(strings = {"ingest", "storeItems"})
    void anIdleShipperForgetsTheWriteIndex(String shipper) throws Exception {
        List<String> queries = new CopyOnWriteArrayList<>();
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            if (body.contains("second")) {
                queries.add(exchange.getRequestURI().getQuery());
            }
            var response = first.client().post(exchange.getRequestURI().toString(), body);
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.getResponseHeaders().add("X-Elastic-Product", "Elasticsearch");
            exchange.sendResponseHeaders(response.status(), 0);
            exchange.getResponseBody().write(response.text().getBytes(UTF_8));
            exchange.close();
        });
        proxy.start();
        try {
            String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
            boolean isIngest = shipper.equals("ingest");
            String name = isIngest ? "logs-idle-ingest" : "logs-idle-script";
            String script = readExample("function storeItems").replace("http://127.0.0.1:9200", url)
                    + "process.stdin.on('data', (line) => storeItems([createItem('%s', { '@timestamp': new Date(), message: String(line) })]));"
                            .formatted(name);
            ProcessBuilder builder = isIngest
                    ? new ProcessBuilder(
                            System.getProperty("java.home") + "/bin/java",
                            "-cp",
                            System.getProperty("java.class.path"),
                            "io.seqstore.cli.Main",
                            "ingest",
                            "--index",
                            name,
                            "--url",
                            url)
                    : new ProcessBuilder("node", "-e", script);
            builder.environment().put("NODE_PATH", TOOLS + "/log-transports/node_modules");
            Process process = builder.redirectErrorStream(true)
                    .redirectOutput(directory.resolve("output").toFile())
                    .start();
            processes.add(process);
            process.outputWriter(UTF_8).append("first\n").flush();
            Polling.waitUntil("the first line", () -> second.countDocuments(name + "*") == 1);
            Thread.sleep(Duration.ofSeconds(11));

            process.outputWriter(UTF_8).append("second\n").flush();

            Polling.waitUntil("the second line", () -> second.countDocuments(name) == 2);
            assertThat(queries.getFirst()).doesNotContain(name);
        } finally {
            proxy.stop(0);
        }
    }

    @Test
    void documentedMigrationWritesToTheWriteIndexOfAnAlias() throws Exception {
        first.sendRequest("PUT /unaliased/_doc/1?refresh {}");
        first.sendRequest("PUT /aliased-v9 {'aliases':{'aliased':{'is_write_index':false}}}");
        first.sendRequest("PUT /aliased-v10 {'aliases':{'aliased':{'is_write_index':true}}}");

        runMigration(first.client(), "unaliased", "aliased").requireStatus(0);

        assertThat(second.countDocuments("aliased-v10")).isOne();
    }

    @Test
    void aTemplateOfThePreviousReleaseMayExceedThePatternLimits() throws Exception {
        try (TestCluster upgraded = TestCluster.builder(1)
                .withClassPath(ReleaseBuild.getClassPath("0.2.0"))
                .start()) {
            new RestChecker(upgraded.getClient())
                    .sendRequest(
                            "PUT /_index_template/long {'index_patterns':'long','data_stream':{},'template':{'mappings':{'properties':{'a':{'type':'date','format':'uuuu%s'}}}}}"
                                    .formatted("[-]".repeat(400)));
            String component = "PUT /_component_template/part {'template':{}}";
            new RestChecker(upgraded.getClient()).sendRequest(component);
            new RestChecker(upgraded.getClient())
                    .sendRequest(
                            "PUT /_index_template/whole {'index_patterns':'whole','composed_of':['part'],'template':{'settings':{'lifecycle.skip':true},'aliases':{'a':{'filter':{'fuzzy':{'a':{'value':'b','max_expansions':10}}}}}}}");
            new RestChecker(upgraded.getClient())
                    .sendRequest(
                            "PUT /_template/fuzzy {'index_patterns':'fuzzy','aliases':{'a':{'filter':{'fuzzy':{'a':{'value':'b','max_expansions':10}}}}}}");
            upgraded.stopNodes("node-1");
            upgraded.setClassPath("node-1", System.getProperty("java.class.path"));
            upgraded.startNodes("node-1");
            upgraded.waitForGreen();

            RestChecker node = new RestChecker(upgraded.getClient());
            node.checkStatus("PUT /_data_stream/long", 200);
            node.checkStatus("POST /long/_rollover", 200);
            node.checkStatus("POST /fuzzy/_doc {}", 201);
            node.checkStatus("GET /_template", 200);
            node.checkStatus(component, 200);
            node.checkError("PUT /invalid {'aliases':{'b':{'filter':{'unknown':{}}}}}", 400, "unknown");
        }
    }

    @Test
    void rolloverAdoptsASuccessorOfThePreviousReleaseUnlessItsTemplateChanged() throws Exception {
        try (TestCluster upgraded = TestCluster.builder(1)
                .withClassPath(ReleaseBuild.getClassPath("0.2.0"))
                .start()) {
            RestChecker node = new RestChecker(upgraded.getClient());
            String template =
                    "PUT /_template/%1$s {'index_patterns':'%1$s-*','settings':{'lifecycle.name':'%2$s'},'mappings':{'properties':{'a':{'type':'%3$s'}}}}";
            List<String> aliases = List.of("unchanged", "retained", "retyped", "resharded", "aliased", "expanded");
            node.sendRequest(
                    "PUT /_template/c {'index_patterns':'expanded-*','settings':{'number_of_replicas':1,'auto_expand_replicas':'0-1'}}");
            for (String alias : aliases) {
                node.sendRequest(template.formatted(alias, "short", "long"));
                node.sendRequest("PUT /%1$s-1 {'aliases':{'%1$s':{}}}".formatted(alias));
                node.checkStatus(
                        "POST /" + alias
                                + "/_rollover?timeout=10ms {'settings':{'number_of_replicas':2,'auto_expand_replicas':'false'}}",
                        503);
                node.sendRequest(
                        "PUT /" + alias + "-000002/_settings {'number_of_replicas':0,'auto_expand_replicas':'0-1'}");
            }
            upgraded.stopNodes("node-1");
            upgraded.setClassPath("node-1", System.getProperty("java.class.path"));
            upgraded.startNodes("node-1");
            upgraded.waitForGreen();
            node.sendRequest(template.formatted("retained", "long", "long"));
            node.sendRequest(template.formatted("retyped", "short", "double"));
            node.sendRequest("PUT /_template/a {'index_patterns':'resharded-*','settings':{'number_of_shards':2}}");
            node.sendRequest("PUT /_template/b {'index_patterns':'aliased-*','aliases':{'read':{}}}");

            assertThat(aliases)
                    .map(alias -> node.sendRequest("POST /" + alias + "/_rollover")
                            .required("new_index")
                            .asText())
                    .containsExactly(
                            "unchanged-000002",
                            "retained-000003",
                            "retyped-000003",
                            "resharded-000003",
                            "aliased-000003",
                            "expanded-000002");
        }
    }

    @Test
    void exemptionFromAPolicySurvivesARollback() throws Exception {
        try (TestCluster upgraded = TestCluster.builder(1)
                .withSetting("indices.lifecycle.poll_interval", "100ms")
                .withClassPath(ReleaseBuild.getClassPath(ReleaseBuild.PREVIOUS_VERSION))
                .start()) {
            upgraded.stopNodes("node-1");
            upgraded.setClassPath("node-1", System.getProperty("java.class.path"));
            upgraded.startNodes("node-1");
            upgraded.waitForGreen();
            RestChecker node = new RestChecker(upgraded.getClient());
            node.sendRequest("PUT /_ilm/policy/expired {'policy':{'phases':{'delete':{'actions':{'delete':{}}}}}}");
            node.sendRequest(
                    "PUT /app-1 {'aliases':{'app':{'is_write_index':true}},'settings':{'lifecycle':{'name':'expired','skip':false}}}");

            node.sendRequest("PUT /skipped {'settings':{'lifecycle':{'name':'expired','skip':true}}}");

            rollBackAndRunPolicies(upgraded);

            node.checkStatus("GET /app-1", 200);
            node.checkStatus("GET /skipped", 200);
        }
    }

    @Test
    void restoredSkipSettingSurvivesARollback() throws Exception {
        String policyRequest = "PUT /_ilm/policy/expired {'policy':{'phases':{'delete':{'actions':{'delete':{}}}}}}";
        String repositoryRequest = "PUT /_snapshot/backup {'type':'fs','settings':{'location':'backup'}}";
        try (TestCluster finalized = TestCluster.builder(1)
                .withSetting("path.repo", directory.toString())
                .start()) {
            RestChecker node = new RestChecker(finalized.getClient());
            node.sendRequest(policyRequest);
            node.sendRequest(repositoryRequest);
            node.sendRequest("PUT /skipped {'settings':{'lifecycle':{'name':'expired','skip':true}}}");
            node.sendRequest("PUT /skipped/_doc/1 {}");
            node.sendRequest("PUT /_snapshot/backup/first?wait_for_completion=true");
        }
        try (TestCluster upgraded = TestCluster.builder(1)
                .withSetting("path.repo", directory.toString())
                .withSetting("indices.lifecycle.poll_interval", "100ms")
                .withClassPath(ReleaseBuild.getClassPath(ReleaseBuild.PREVIOUS_VERSION))
                .start()) {
            upgraded.stopNodes("node-1");
            upgraded.setClassPath("node-1", System.getProperty("java.class.path"));
            upgraded.startNodes("node-1");
            upgraded.waitForGreen();
            RestChecker node = new RestChecker(upgraded.getClient());
            node.sendRequest(policyRequest);
            node.sendRequest(repositoryRequest);
            node.sendRequest("POST /_snapshot/backup/first/_restore?wait_for_completion=true");
            assertThat(node.countDocuments("skipped")).isOne();

            rollBackAndRunPolicies(upgraded);

            JsonNode indices = node.sendRequest("GET /skipped*/_settings");
            assertThat(indices).hasSize(1);
        }
    }

    /** Requires the policy {@code expired}, which deletes an index immediately. */
    private static void rollBackAndRunPolicies(TestCluster upgraded) throws Exception {
        upgraded.stopNodes("node-1");
        upgraded.setClassPath("node-1", ReleaseBuild.getClassPath(ReleaseBuild.PREVIOUS_VERSION));
        upgraded.startNodes("node-1");
        upgraded.waitForGreen();
        RestChecker node = new RestChecker(upgraded.getClient());
        // The second deletion follows a complete poll.
        for (int count = 0; count < 2; count++) {
            node.sendRequest("PUT /marker-" + count);
            node.client().put("/marker-" + count + "/_settings", Map.of("lifecycle.name", "expired"));
            Polling.waitUntil(
                    "a lifecycle poll",
                    () -> node.sendRequest("GET /marker-*/_settings").isEmpty());
        }
    }

    @Test
    void documentedMigrationKeepsTheBuiltInPolicy() throws Exception {
        String retainedIndex = first.sendRequest("POST /logs-expiring-default/_doc?refresh {'@timestamp':'2027-01-01'}")
                .required("_index")
                .asText();
        first.sendRequest("POST /logs-expiring-default/_rollover");
        String skippedIndex = first.sendRequest("POST /logs-expiring-default/_rollover")
                .required("old_index")
                .asText();
        first.sendRequest("PUT /" + retainedIndex + "/_settings {'lifecycle.name':null}");
        first.sendRequest("PUT /" + skippedIndex + "/_settings {'lifecycle.skip':true}");

        runMigration(first.client(), "logs-expiring-default").requireStatus(0);

        JsonNode explanation = second.sendRequest("GET /logs-expiring-default-old-*/_ilm/explain");
        assertThat(explanation.findValuesAsText("managed")).containsExactly("false", "true", "true");
        assertThat(explanation.findValuesAsText("skip")).containsExactly("true", "false");
        assertThat(explanation.findValuesAsText("step")).containsExactly("complete", "complete");
        assertThat(explanation.findValue("lifecycle_date_millis").asLong())
                .isGreaterThanOrEqualTo(
                        explanation.findValue("index_creation_date_millis").asLong());
    }

    @ParameterizedTest
    @ValueSource(strings = {"default_pipeline", "final_pipeline"})
    void documentedMigrationRunsNoPipeline(String setting) throws Exception {
        first.sendRequest("PUT /_ingest/pipeline/tagger {'processors':[{'append':{'field':'tags','value':'parsed'}}]}");
        first.sendRequest("""
                PUT /_index_template/%1$s {'index_patterns':['%1$s-*'],'data_stream':{},'template':{'settings':{'%1$s':'tagger'}}}""".formatted(setting));
        String index = first.sendRequest("POST /" + setting + "-source/_doc?refresh {'@timestamp':1}")
                .required("_index")
                .asText();

        runMigration(first.client(), setting + "-source", setting + "-copy").requireStatus(0);
        boolean isFinal = setting.equals("final_pipeline");
        runMigration(first.client(), index, setting + "-copy-live").requireStatus(isFinal ? 1 : 0);

        assertThat(second.countDocuments(setting + "-copy*")).isEqualTo(isFinal ? 1 : 2);
        assertThat(second.sendRequest("GET /" + setting + "-copy*/_search").findValues("tags"))
                .extracting(JsonNode::toString)
                .containsOnly("[\"parsed\"]");
    }

    @Test
    void documentedMigrationRepeatsACopyAcrossARollover() throws Exception {
        first.sendRequest("PUT /unrolled/_doc/1?refresh&routing=a {'@timestamp':1,'ratio':2.0}");
        first.sendRequest("PUT /_data_stream/logs-rolled-copy");
        runMigration(first.client(), "unrolled", "logs-rolled-copy").requireStatus(0);
        first.sendRequest("POST /logs-rolled-copy/_rollover");
        first.sendRequest("PUT /unrolled/_doc/2?refresh {'@timestamp':2}");

        runMigration(first.client(), "unrolled", "logs-rolled-copy").requireStatus(0);

        assertThat(second.countDocuments("logs-rolled-copy")).isEqualTo(2);
    }

    /** The source of the first run fails every scroll. */
    @Test
    void documentedMigrationAppliesThePolicyAfterTheCopy() throws Exception {
        first.sendRequest(
                "PUT /_ilm/policy/sealing {'policy':{'phases':{'hot':{'actions':{'rollover':{'max_age':'1d'},'readonly':{}}}}}}");
        first.sendRequest(
                "PUT /_index_template/sealing {'index_patterns':['sealing'],'data_stream':{},'template':{'settings':{'lifecycle.name':'sealing'}}}");
        first.sendRequest("PUT /sealing/_create/1?refresh {'@timestamp':1}");
        String copy = "sealing-old-"
                + first.sendRequest("GET /sealing").fieldNames().next().substring(".ds-sealing-".length());
        HttpServer proxy =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        String body = readProxiedRequest(exchange);
                        String uri = exchange.getRequestURI().toString();
                        JsonResponse response =
                                first.client().send(exchange.getRequestMethod(), uri, body.isEmpty() ? null : body);
                        exchange.sendResponseHeaders(uri.contains("scroll") ? 500 : response.status(), 0);
                        exchange.getResponseBody().write(response.text().getBytes(UTF_8));
                    }
                });
        proxy.start();
        try {
            runMigration(new JsonClient("http://127.0.0.1:" + proxy.getAddress().getPort()), "sealing")
                    .requireStatus(1);
        } finally {
            proxy.stop(0);
        }
        assertThat(second.sendRequest("GET /" + copy + "/_ilm/explain?only_errors")
                        .findValuesAsText("policy"))
                .containsExactly("incomplete-copy");

        runMigration(first.client(), "sealing").requireStatus(0);

        assertThat(second.countDocuments(copy)).isOne();
        Polling.waitUntil(
                "the policy blocks the copy",
                () -> !second.sendRequest("GET /" + copy + "/_settings")
                        .findValues("blocks")
                        .isEmpty());
        runMigration(first.client(), "sealing").requireStatus(0);
    }

    private CommandResult runMigration(JsonClient oldClient, String... names) throws Exception {
        Path script = Files.writeString(directory.resolve("copy_index.py"), readExample("import simplejson"));
        return CommandResult.runCommand(Stream.concat(
                        Stream.of(
                                TOOLS + "/python-8/bin/python",
                                script.toString(),
                                oldClient.getBaseUrl(),
                                first.client().getBaseUrl()),
                        Stream.of(names))
                .toList());
    }

    @Test
    void documentedMigrationKeepsTheMappingOfEachDocument() throws Exception {
        Path script = Files.writeString(directory.resolve("copy_index.py"), readExample("import simplejson"));
        try (TestCluster oldCluster = TestCluster.builder(1).start()) {
            JsonClient oldClient = oldCluster.getClient();
            oldClient
                    .put("/changed", Map.of("settings", Map.of("number_of_shards", 2, "mapping.total_fields.limit", 2)))
                    .requireSuccess();
            oldClient
                    .put("/changed/_doc/first?refresh", Map.of("status", 200, "message", "first"))
                    .requireSuccess();
            for (String update : List.of(
                    "{}",
                    "{'properties':{'message':{'type':'text','fields':{'raw':{'type':'keyword'}}}}}",
                    "{'properties':{'site':{'type':'constant_keyword','value':'east'}}}",
                    "{'dynamic':false}",
                    "{'properties':{'later':{'type':'long'}}}")) {
                oldClient.put("/changed/_mapping", update.replace('\'', '"')).requireSuccess();
                oldClient
                        .post("/changed/_doc?refresh", Map.of("status", "timeout", "message", "ok", "user", "alice"))
                        .requireSuccess();
            }

            // The second pass stands for a copy that is repeated after an interruption.
            for (int pass = 0; pass < 2; pass++) {
                runProgram(
                        TOOLS + "/python-8/bin/python",
                        script.toString(),
                        oldClient.getBaseUrl(),
                        first.client().getBaseUrl(),
                        "changed");

                assertThat(second.countDocuments("changed")).isEqualTo(6);
                for (JsonClient client : List.of(oldClient, second.client())) {
                    assertThat(Stream.of("status:timeout", "user:alice", "message.raw:ok", "site:east")
                                    .map(query -> client.get("/changed/_count?lenient=true&q=" + query)
                                            .requireSuccess()
                                            .required("count")
                                            .asInt()))
                            .containsExactly(3, 3, 4, 3);
                }
                assertThat(second.client().get("/changed/_mapping").requireSuccess())
                        .isEqualTo(oldClient.get("/changed/_mapping").requireSuccess());
            }
        }
    }

    @Test
    void documentedWinstonConfigurationStoresTheOtherLinesOnce() throws Exception {
        Path script = Files.writeString(
                directory.resolve("winston.cjs"),
                (readExample("function storeItems") + readExample("new ElasticsearchTransport"))
                                .replace("http://127.0.0.1:9200", first.client().getBaseUrl())
                                .replace("logs-app-", "logs-rejected-")
                        + """
                const logger = require("winston").createLogger({ transports: [transport] });
                for (let number = 0; number < 19; number++) logger.info("short");
                const circular = { count: 1n };
                circular.self = circular;
                logger.info("circular", { circular });
                logger.info("rejected", { nested: JSON.parse("[".repeat(1500) + "]".repeat(1500)) });
                setTimeout(() => logger.info("last"), 8000);
                """);
        startProgram("env", "NODE_PATH=" + TOOLS + "/log-transports/node_modules", "node", script.toString());

        Polling.waitUntil(
                "the last line",
                () -> second.client()
                                .get("/logs-rejected-*/_count?q=message:last")
                                .getJson()
                                .path("count")
                                .asInt()
                        > 0);
        assertThat(second.countDocuments("logs-rejected-*")).isEqualTo(21);
    }

    /** The proxy fails more bulks than pino-elasticsearch resends. Status 0 stands for a lost response and a rollover. */
    @ParameterizedTest
    @CsvSource({"429,false", "503,false", "503,true", "0,false"})
    void documentedPinoConfigurationStoresEachLineOnce(int status, boolean isItemStatus) throws Exception {
        String index = "logs-pino" + status + isItemStatus + "-default";
        HttpServer proxy = startFailingProxy(status, isItemStatus, true);
        runPino(proxy, index, 2500);

        second.sendRequest("POST /" + index + "/_refresh");
        assertThat(second.sendRequest("GET /" + index + "/_search?size=5000").findValuesAsText("number"))
                .hasSize(2500)
                .doesNotHaveDuplicates();
        assertThat(second.sendRequest("GET /" + index + "/_settings").size() > 1)
                .as("rolled over")
                .isEqualTo(status == 0);
    }

    /** The reason for the documented configuration. {@code retryLimit} only shortens the run: the default is 400. */
    @Test
    void winstonElasticsearchResendsStoredLinesWithAnInvalidOne() throws Exception {
        first.sendRequest("PUT /unconfigured-winston?wait_for_active_shards=all");
        startProgram("env", "NODE_PATH=" + TOOLS + "/log-transports/node_modules", "node", "--eval", """
            setInterval(() => {}, 1000); // The process must outlive the transport's retry.
            const { ElasticsearchTransport } = require("winston-elasticsearch");
            const transport = new ElasticsearchTransport({ clientOpts: { node: "%s" }, index: "unconfigured-winston", retryLimit: 2 });
            const logger = require("winston").createLogger({ transports: [transport] });
            logger.on("error", console.error);
            for (let number = 0; number < 20; number++) logger.info("short");
            logger.info("rejected", { nested: JSON.parse("[".repeat(1500) + "]".repeat(1500)) });
            """.formatted(
                        first.client().getBaseUrl()));

        Polling.waitUntil("a line is stored twice", () -> second.countDocuments("unconfigured-winston") > 20);
    }

    private void runLoggingScript(String script) throws Exception {
        runProgram("env", "NODE_PATH=" + TOOLS + "/log-transports/node_modules", "node", "--eval", script);
    }

    @ParameterizedTest
    @CsvSource({"429,false", "503,false", "429,true", "503,true"})
    void documentedJavaConfigurationStoresEachLineOnce(int status, boolean isItemStatus) throws Exception {
        String index = "logs-java" + status + isItemStatus + "-default";
        HttpServer proxy = startFailingProxy(status, isItemStatus, true);
        try {
            Path program = Files.writeString(directory.resolve("Shipper.java"), """
                    import co.elastic.clients.elasticsearch.*;
                    import co.elastic.clients.elasticsearch._helpers.bulk.*;
                    import co.elastic.clients.elasticsearch.core.*;
                    import co.elastic.clients.elasticsearch.core.bulk.*;
                    import co.elastic.clients.json.jackson.*;
                    import co.elastic.clients.transport.*;
                    import co.elastic.clients.transport.rest_client.*;
                    import org.elasticsearch.client.*;

                    void main() throws Exception {
                        var hosts = new org.apache.http.HttpHost("127.0.0.1", %d);
                        %s
                        ingester.add(operation -> operation.create(create -> create.index("%s").id("1").document(Map.of())));
                        ingester.close();
                        transport.close();
                    }
                    """.formatted(
                            proxy.getAddress().getPort(), readExample("BulkIngester.of"), index));
            runJavaProgram(program);
        } finally {
            proxy.stop(0);
        }

        assertThat(second.countDocuments(index + "*")).isOne();
    }

    private void runJavaProgram(Path program) throws Exception {
        runProgram(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                program.toString());
    }

    @Test
    void pythonDocumentClassSearchesAndDeletes() throws Exception {
        first.sendRequest("PUT /dsl-lines/_doc/1?refresh {}");

        runProgram(TOOLS + "/python-9/bin/python", "-c", """
                import sys
                from elasticsearch import dsl
                client = dsl.connections.create_connection(hosts=sys.argv[1])
                class Line(dsl.Document):
                    pass
                search = Line.search(index="dsl-lines").query("match_all")
                assert len(search.execute()) == 1
                assert client.cat.count(index="dsl-lines", format="json")[0]["count"] == "1"
                assert search.delete().deleted == 1
                """, first.client().getBaseUrl());
    }

    private static String readProxiedRequest(HttpExchange exchange) throws IOException {
        exchange.getResponseHeaders().add("X-Elastic-Product", "Elasticsearch");
        exchange.getResponseHeaders().add("Content-Type", "application/json");
        boolean isCompressed = "gzip".equals(exchange.getRequestHeaders().getFirst("Content-Encoding"));
        return new String(
                (isCompressed ? new GZIPInputStream(exchange.getRequestBody()) : exchange.getRequestBody())
                        .readAllBytes(),
                UTF_8);
    }

    private void runPino(HttpServer proxy, String index, int lineCount) throws Exception {
        try {
            runLoggingScript(readExample("function storeItems")
                            .replace(":9200", ":" + proxy.getAddress().getPort())
                    + readExample("new Writable").replace("logs-app-default", index)
                    + "for (let number = 0; number < " + lineCount
                    + "; number++) logger.info({ number }, 'a\\nb');");
        } finally {
            proxy.stop(0);
        }
    }

    /** With its own retries off, the transport alone would discard a failed bulk, and give up its health check. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void documentedWinstonConfigurationStartsDuringAnOutage(boolean isHealthy) throws Exception {
        String index = "logs-winston" + isHealthy + "-default";
        HttpServer proxy = startFailingProxy(500, false, isHealthy);
        try {
            Path script = Files.writeString(
                    directory.resolve("winston.cjs"),
                    readExample("function storeItems")
                                    .replace(":9200", ":" + proxy.getAddress().getPort())
                            + readExample("new ElasticsearchTransport").replace("logs-app-default", index)
                            + """
                    const logger = require("winston").createLogger({ transports: [transport] });
                    for (let number = 0; number < 20; number++) logger.info("short");
                    """);
            Process process = startProgram(
                    "env", "NODE_PATH=" + TOOLS + "/log-transports/node_modules", "node", script.toString());
            Polling.waitUntil("the program ends", () -> !process.isAlive());
        } finally {
            proxy.stop(0);
        }

        assertThat(second.countDocuments(index + "*")).isEqualTo(20);
    }

    /** Fails the first six requests, or their items, with {@code status}, and forwards later ones as bulks. */
    private HttpServer startFailingProxy(int status, boolean isItemStatus, boolean isHealthy) throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        HttpServer proxy =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        String body = readProxiedRequest(exchange);
                        boolean isFailing = requestCount.incrementAndGet() <= 6;
                        if (exchange.getRequestURI().getPath().equals("/_cluster/health")) {
                            exchange.sendResponseHeaders(isHealthy ? 200 : 500, -1);
                            return;
                        }
                        if (isFailing && isItemStatus) {
                            List<String> items = Collections.nCopies(
                                    (int) body.lines().count() / 2,
                                    "{\"create\":{\"_index\":\"a\",\"error\":{\"type\":\"a\"},\"status\":" + status
                                            + "}}");
                            exchange.sendResponseHeaders(200, 0);
                            exchange.getResponseBody()
                                    .write(("{\"took\":0,\"errors\":true,\"items\":" + items + "}").getBytes(UTF_8));
                            return;
                        }
                        if (isFailing && status != 0) {
                            exchange.sendResponseHeaders(status, -1);
                            return;
                        }
                        JsonResponse response =
                                first.client().post(exchange.getRequestURI().toString(), body);
                        JsonNode firstItem = response.getJson().at("/items/0/create");
                        if (isFailing && firstItem.path("status").asInt() != 412) {
                            String stream = firstItem.path("_index").asText().replaceAll("^\\.ds-|(?<=-default).*", "");
                            first.client().post("/" + stream + "/_rollover").requireSuccess();
                        } else {
                            exchange.sendResponseHeaders(response.status(), 0);
                            exchange.getResponseBody().write(response.text().getBytes(UTF_8));
                        }
                    }
                });
        proxy.start();
        return proxy;
    }

    /** rsyslog discards whatever fails, so every line arrives only if the server hides the failover. */
    @ParameterizedTest
    @CsvSource({"on,2000", "off,50"})
    void storesEveryRsyslogLineOnceAcrossPrimaryKill(String bulkMode, int linesPerStep) throws Exception {
        String index = "rsyslog-" + bulkMode;
        first.sendRequest("PUT /" + index + "?wait_for_active_shards=all {'settings':{'max_result_window':100000}}");
        String primaryName = cluster.findPrimaryNode(index, 0);
        RestChecker coordinator = primaryName.equals("node-1") ? second : first;
        Path input = Files.createFile(directory.resolve("input.log"));
        Path configuration = Files.writeString(directory.resolve("rsyslog.conf"), """
                global(workDirectory="%s")
                module(load="imfile")
                module(load="omelasticsearch")
                input(type="imfile" file="%s" tag="application" ruleset="ship")
                ruleset(name="ship") {
                  action(type="omelasticsearch" server="%s" searchIndex="%s" bulkmode="%s")
                }
                """.formatted(
                        directory, input, coordinator.client().getBaseUrl(), index, bulkMode));
        startProgram(
                "env",
                "LD_LIBRARY_PATH=" + findDebianLibraries(),
                TOOLS + "/debian/usr/sbin/rsyslogd",
                "-n",
                "-iNONE",
                "-f",
                configuration.toString(),
                "-M",
                findDebianLibraries() + "/rsyslog");
        List<String> lines =
                IntStream.range(0, 20 * linesPerStep).mapToObj(i -> "line " + i).toList();
        Files.write(input, lines.subList(0, linesPerStep), StandardOpenOption.APPEND);
        Polling.waitUntil("the first lines", () -> coordinator.countDocuments(index) > 0);
        for (int step = 1; step < 20; step++) {
            Files.write(
                    input, lines.subList(step * linesPerStep, (step + 1) * linesPerStep), StandardOpenOption.APPEND);
            Polling.sleepMillis(10);
            if (step == 10) {
                cluster.killNodes(primaryName);
            }
        }
        Polling.waitUntil("all lines", () -> coordinator.countDocuments(index) >= lines.size());
        List<String> storedLines = coordinator
                .sendRequest("GET /" + index + "/_search?size=50000&_source=message")
                .findValuesAsText("message");
        assertThat(storedLines.stream().sorted().toList())
                .isEqualTo(lines.stream().sorted().toList());
        cluster.startNodes(primaryName);
        cluster.waitForGreen();
    }

    @Test
    void servesPrometheusExporter() throws Exception {
        first.sendRequest("PUT /exported/_doc/1?refresh=true {}");
        try (PortReservation port = PortReservation.reserve(1)) {
            String address = "127.0.0.1:" + port.getBasePort();
            startProgram(
                    TOOLS + "/debian/usr/bin/prometheus-elasticsearch-exporter",
                    "--es.uri=" + first.client().getBaseUrl(),
                    "--es.timeout=60s",
                    "--web.listen-address=" + address,
                    "--es.all",
                    "--es.indices",
                    "--es.shards",
                    "--es.indices_settings",
                    "--es.cluster_settings");
            String metrics = Polling.retryUntilSuccess(
                    "the exporter",
                    () -> new JsonClient("http://" + address).get("/metrics").text());
            assertThat(metrics)
                    .containsPattern("elasticsearch_cluster_health_number_of_data_nodes\\{.*} 3")
                    .containsPattern("elasticsearch_indices_docs_primary\\{.*index=\"exported\".*} 1")
                    .contains("elasticsearch_node_stats_up 1")
                    .doesNotContain("_up 0");
        }
    }

    private static Path findDebianLibraries() throws IOException {
        try (Stream<Path> directories = Files.list(Path.of(TOOLS, "debian/usr/lib"))) {
            return directories
                    .filter(path -> path.toString().endsWith("-linux-gnu"))
                    .findAny()
                    .orElseThrow();
        }
    }

    private Process startProgram(String... command) throws IOException {
        processes.add(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("output.log").toFile())
                .start());
        return processes.getLast();
    }

    private void runProgram(String... command) throws Exception {
        Process process = startProgram(command);
        boolean isSuccessful = process.waitFor(3, TimeUnit.MINUTES) && process.exitValue() == 0;
        assertThat(isSuccessful)
                .as("%s printed %s", List.of(command), Files.readString(directory.resolve("output.log")))
                .isTrue();
    }
}
