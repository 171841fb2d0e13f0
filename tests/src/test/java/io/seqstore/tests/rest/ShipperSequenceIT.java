package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.http.JsonResponse;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Sends the default request sequences of shippers that have no package to run. */
class ShipperSequenceIT extends SharedCluster {
    private static final String EVENT =
            "{'@timestamp':'2027-01-08T04:00:00.123Z','message':'disk full','host':{'name':'web-1'}}\n";
    private static final String FILTERED_BULK = "/_bulk?filter_path=errors,items.*.error,items.*.status";
    private static final String POLICY =
            " {'policy':{'phases':{'hot':{'actions':{'rollover':{'max_age':'30d','max_primary_shard_size':'50gb'}}}}}}";

    @Test
    void servesFilebeat() throws IOException {
        first.checkResponse("GET /", 200, "{'version':{'number':'8.19.0','build_flavor':'default'}}");
        first.checkResponse("GET /_license?human=false", 200, "{'license':{'type':'basic','status':'active'}}");
        first.checkStatus("GET /_ilm/policy/filebeat", 404);
        first.sendRequest("PUT /_ilm/policy/filebeat" + POLICY);
        first.checkStatus("HEAD /_index_template/filebeat-8.19.0", 404);
        first.sendRequest("""
                PUT /_index_template/filebeat-8.19.0 {'index_patterns':['filebeat-8.19.0'],'data_stream':{},'priority':150,
                 'template':{
                  'settings':{'index':{'lifecycle':{'name':'filebeat'},'mapping':{'total_fields':{'limit':12500}},
                    'max_docvalue_fields_search':200,'query':{'default_field':['message','host.name']},'refresh_interval':'5s'}},
                  'mappings':{'_meta':{'beat':'filebeat'},'date_detection':false,
                    'dynamic_templates':[
                      {'labels':{'path_match':'labels.*','match_mapping_type':'string','mapping':{'type':'keyword'}}},
                      {'strings_as_keyword':{'match_mapping_type':'string','mapping':{'type':'keyword','ignore_above':1024}}}],
                    'properties':{'@timestamp':{'type':'date'},'message':{'type':'match_only_text'},'labels':{'type':'object'},
                      'data_stream':{'properties':{'type':{'type':'constant_keyword'}}},
                      'url':{'properties':{'full':{'type':'wildcard','fields':{'text':{'type':'match_only_text'}}}}},
                      'elf':{'properties':{'imports':{'type':'flattened'},'sections':{'type':'nested'}}},
                      'agent':{'properties':{'hostname':{'type':'alias','path':'host.name'}}},
                      'host':{'properties':{'name':{'type':'keyword','ignore_above':1024},'ip':{'type':'ip'},
                        'location':{'type':'geo_point'},'usage':{'type':'scaled_float','scaling_factor':1000}}}}}}}""");
        first.checkStatus("GET /_data_stream/filebeat-8.19.0", 404);
        first.sendRequest("PUT /_data_stream/filebeat-8.19.0");
        second.checkResponse("GET /_data_stream/filebeat-8.19.0", 200, "{'data_streams':[{'ilm_policy':'filebeat'}]}");
        checkStored(
                "filebeat-*",
                1600,
                postCompressedBulk(FILTERED_BULK, createBulk("{'create':{'_index':'filebeat-8.19.0'}}", 1600)));
    }

    @Test
    void servesLogstashWithDataStream() throws IOException {
        first.checkStatus("HEAD /", 200);
        first.checkResponse("GET /_license", 200, "{'license':{'status':'active'}}");
        String action = "{'create':{'_id':null,'_index':'logs-generic-default','routing':null}}";
        checkStored("logs-generic-default", 125, postCompressedBulk(FILTERED_BULK, createBulk(action, 125)));
        first.checkStatus("GET /_data_stream/logs-generic-default", 200);
    }

    @Test
    void servesLogstashWithRolloverAlias() throws IOException {
        first.sendRequest("PUT /_ilm/policy/logstash-policy" + POLICY);
        first.sendRequest("""
                PUT /_index_template/ecs-logstash {'index_patterns':'ecs-logstash-*','priority':200,'version':80001,
                 'template':{'settings':{'index.lifecycle.name':'logstash-policy','index.lifecycle.rollover_alias':'ecs-logstash'}}}""");
        first.checkStatus("HEAD /ecs-logstash", 404);
        JsonNode created = first.sendRequest(
                "PUT /%3Cecs-logstash-%7Bnow%2Fd%7D-000001%3E {'aliases':{'ecs-logstash':{'is_write_index':true}}}");
        assertThat(created.get("index").asText()).matches("ecs-logstash-\\d{4}\\.\\d{2}\\.\\d{2}-000001");
        second.checkStatus("HEAD /ecs-logstash", 200);
        assertThat(second.sendRequest("POST /ecs-logstash/_rollover")
                        .get("new_index")
                        .asText())
                .endsWith("-000002");
        checkStored(
                "ecs-logstash-*-000002",
                125,
                postCompressedBulk(FILTERED_BULK, createBulk("{'index':{'_id':null,'_index':'ecs-logstash'}}", 125)));
    }

    @Test
    void servesFluentBit() {
        JsonResponse response = first.checkStatus(
                "POST /_bulk " + createBulk("{'create':{'_index':'fluent-bit','_type':'_doc'}}", 500), 200);
        checkStored("fluent-bit", 500, response);
        assertThat(response.text()).containsPattern("^\\{\"took\":\\d+,\"errors\":false,\"items\":\\[");
    }

    @Test
    void servesFluentd() {
        assertThat(first.sendRequest("GET /_nodes/http").findValuesAsText("publish_address"))
                .hasSize(3)
                .contains(second.client().getBaseUrl().replace("http://", ""));
        RestChecker fluentd = new RestChecker(first.client().withHeader("Content-Type", "application/json"));
        checkStored(
                "fluentd",
                500,
                fluentd.checkStatus("POST /_bulk " + createBulk("{'index':{'_index':'fluentd'}}", 500), 200));
    }

    @Test
    void servesVector() {
        first.checkStatus("GET /_cluster/health", 200);
        String bulk = createBulk("{'index':{'_index':'vector-2027.01.08'}}", 500);
        checkStored("vector-*", 500, first.checkStatus("POST /_bulk?timeout=60s " + bulk, 200));
        assertThat(first.checkStatus("POST /_bulk?timeout=60s " + bulk + "{'index':{}}\n{}\n", 200)
                        .text())
                .contains("\"errors\":true");
    }

    @Test
    void servesOpenTelemetryCollector() throws IOException {
        String path = "/_bulk?require_data_stream=true&include_source_on_error=false"
                + "&filter_path=items.*._index,items.*.status,items.*.failure_store,items.*.error.type,items.*.error.reason";
        String item = """
                {'create':{'_index':'logs-generic.otel-default'}}
                {'@timestamp':'1799143200123.456789','severity_text':'WARN','body':{'text':'disk full'},'resource':{},'scope':{}}
                """;
        JsonResponse response = postCompressedBulk(path, item.repeat(500));
        checkStored("logs-generic.otel-default", 500, response);
        assertThat(response.getJson().findValuesAsText("_index"))
                .hasSize(500)
                .allMatch(name -> name.startsWith(".ds-logs-generic.otel-default-"));
        assertThat(postCompressedBulk(path, createBulk("{'create':{'_index':'plain'}}", 1))
                        .text())
                .contains("\"status\":404");
        first.checkStatus("HEAD /plain", 404);
    }

    @Test
    void servesSyslogNg() {
        checkStored(
                "syslog-ng",
                100,
                first.checkStatus(
                        "POST /_bulk " + createBulk("{'index':{'_index':'syslog-ng','_type':''}}", 100), 200));
    }

    private static String createBulk(String actionLine, int eventCount) {
        return (actionLine + "\n" + EVENT).repeat(eventCount);
    }

    private void checkStored(String indexExpression, int eventCount, JsonResponse response) {
        assertThat(response.requireSuccess().findValuesAsText("status"))
                .hasSize(eventCount)
                .containsOnly("201");
        assertThat(second.countDocuments(indexExpression)).isEqualTo(eventCount);
        second.checkResponse(
                "POST /" + indexExpression + "/_count {'query':{'match_phrase':{'message':'disk full'}}}",
                200,
                "{'count':" + eventCount + "}");
    }
}
