package io.seqstore.tests.rest;

import io.seqstore.tests.Polling;
import org.junit.jupiter.api.Test;

/** The template features that OpenSearch lacks, and custom analysis across copies and mapping updates. */
class ProductionTemplateIT extends SharedCluster {
    @Test
    void keepsCustomAnalysisThroughUpdates() {
        first.sendRequest("""
                PUT /analyzed {'settings':{'analysis':{
                 'tokenizer':{'commas':{'type':'char_group','tokenize_on_chars':[',']},'grams':{'type':'ngram','min_gram':3,'max_gram':3}},
                 'analyzer':{'list':{'tokenizer':'commas','filter':'lowercase'},'infix':{'tokenizer':'grams'}}}},
                 'mappings':{'dynamic_templates':[{'t':{'match':'tags','mapping':{'type':'text','analyzer':'list','fielddata':true}}}]}}""");
        String update = "PUT /analyzed/_mapping {'properties':{'id':{'type':'text','analyzer':'%s'}}}";
        second.sendRequest(update.formatted("infix"));
        second.sendRequest(update.formatted("infix"));
        second.checkError(update.formatted("list"), 400, "from [infix] to [list]");
        second.checkError(
                "PUT /analyzed/_settings {'analysis.analyzer.list.tokenizer':'keyword'}", 400, "cannot be changed");
        first.sendRequest("PUT /analyzed/_doc/1?refresh=true {'tags':'Red Team,b','id':'abcdefg'}");

        for (RestChecker node : new RestChecker[] {first, second}) {
            node.checkResponse(
                    """
                    POST /analyzed/_search?preference=_local {'highlight':{'fields':{'*':{}}},
                     'query':{'bool':{'must':[{'term':{'tags':'red team'}},{'match_phrase':{'id':'bcdef'}}]}}}""",
                    200,
                    "{'hits':{'hits':[{'highlight':{'tags':['<em>Red Team</em>,b'],'id':['a<em>bcdef</em>g']}}]}}");
        }
        second.checkResponse(
                "GET /analyzed/_mapping",
                200,
                "{'analyzed':{'mappings':{'properties':{'tags':{'analyzer':'list'},'id':{'analyzer':'infix'}}}}}");
        second.checkError("POST /analyzed/_search {'aggs':{'a':{'terms':{'field':'tags'}}}}", 400, "[fielddata]");
    }

    @Test
    void keepsCustomAnalysisPastTheFieldLimitAndBoundsItsTerms() {
        first.sendRequest("""
                PUT /grams {'settings':{'mapping.total_fields.limit':0,'analysis':{
                 'tokenizer':{'grams':{'type':'ngram','min_gram':3,'max_gram':10}},'analyzer':{'infix':{'tokenizer':'grams'}},
                 'normalizer':{'folded':{'filter':['lowercase','asciifolding']}}}},
                 'mappings':{'dynamic_templates':[{'id':{'match':'id','mapping':{'type':'text','analyzer':'infix'}}},
                  {'host':{'match':'host','mapping':{'type':'keyword','normalizer':'folded'}}}]}}""");
        first.sendRequest("POST /grams/_doc {'id':'abcdefg','host':'Café'}");
        first.sendRequest("POST /grams/_doc?refresh=true {'id':'" + "x".repeat(200_000) + "'}");

        checkCount("grams", "cde AND CAFE AND id:bcd AND host:CAF*", 1);
        checkCount("grams", "_ignored:_source", 1);
    }

    @Test
    void resolvesPassthroughMembersByPriority() {
        first.sendRequest("""
                PUT /otel {'mappings':{'dynamic':false,
                 'dynamic_templates':[{'objects':{'path_match':'attributes.*','match_mapping_type':'object','mapping':{'type':'flattened'}}},
                  {'strings':{'match_mapping_type':'string','mapping':{'type':'keyword'}}}],
                 'properties':{'level':{'type':'keyword'},'attributes':{'type':'passthrough','priority':10,'dynamic':true},
                  'resource.attributes':{'type':'passthrough','priority':30,'dynamic':true}}}}""");
        first.sendRequest("""
                POST /otel/_doc?refresh=true {'level':'root','resource':{'attributes':{'host.name':'high'}},
                 'attributes':{'level':'member','host.name':'low','http.status':500,'http':'h2','user':{'id':'u'}}}""");

        checkCount("otel", "level:root AND host.name:high AND http.status:>99 AND http:h2 AND user.id:u", 1);
        checkCount("otel", "attributes.level:member AND attributes.host.name:low", 1);
        checkCount("otel", "level:member OR host.name:low", 0);
        second.checkResponse(
                "POST /otel/_search {'aggs':{'a':{'sum':{'field':'http.status'}}},'fields':['host.name']}",
                200,
                "{'aggregations':{'a':{'value':500.0}},'hits':{'hits':[{'fields':{'host.name':['high']}}]}}");
        second.checkResponse("GET /otel/_field_caps?fields=http.*", 200, "{'fields':{'http.status':{'long':{}}}}");
        first.sendRequest("PUT /otel/_mapping "
                + cluster.getClient().get("/otel/_mapping").requireSuccess().at("/otel/mappings"));
        second.checkResponse(
                "GET /otel/_mapping",
                200,
                "{'otel':{'mappings':{'properties':{'attributes':{'properties':{'http':{'type':'keyword'},'http.status':{'type':'long'}}}}}}}");
    }

    @Test
    void mapsAFieldBesideItsDottedExtensionsWithoutSubobjects() {
        first.sendRequest("""
                PUT /flat {'mappings':{'properties':{'time':{'type':'long'},'time.max':{'type':'long'},
                 'fixed':{'type':'object','enabled':false}},'subobjects':false}}""");
        first.sendRequest(
                "PUT /static {'mappings':{'subobjects':false,'dynamic':false,'properties':{'a.b':{'type':'long'}}}}");
        first.sendRequest("POST /flat/_doc?refresh=true {'time':2,'time.max':3,'time.min':1,'a':{'b':4}}");
        first.sendRequest("POST /static/_doc?refresh=true {'a':{'b':4}}");

        checkCount("flat", "time:2 AND time.max:3 AND time.min:1 AND a.b:4 AND NOT _exists_:_ignored", 1);
        checkCount("static", "a.b:4", 1);
        first.checkError("PUT /flat/_mapping {'subobjects':true}", 400, "subobjects");
    }

    @Test
    void composesBuiltInComponents() {
        first.sendRequest("""
                PUT /_index_template/ecs {'index_patterns':['ecs-*'],'data_stream':{},
                 'composed_of':['logs@mappings','logs@settings','ecs@mappings']}""");
        first.sendRequest("""
                POST /ecs-app/_doc?refresh=true {'message':'Disk full','source':{'ip':'10.1.2.3'},'host':{'name':'Web One'},
                 'event':{'created':1700000000000},'log':{'level':'Warn'}}""");

        checkCount(
                "ecs-app",
                "message:disk AND source.ip:[10.0.0.0 TO 10.2.0.0] AND host.name.text:web AND log.level:Warn"
                        + " AND event.created:[2023-11-01 TO 2023-12-01] AND data_stream.type:logs",
                1);
        checkCount("ecs-app", "log.level:warn", 0);
        second.checkStatus("HEAD /_component_template/ecs@mappings", 200);
        first.checkError("PUT /_data_stream/ecs-app/_lifecycle {'data_retention':'1d'}", 400, "no effect");
    }

    @Test
    void rollsOverAndDeletesByDataRetention() {
        first.checkError(
                "PUT /_index_template/plain {'index_patterns':['plain'],'template':{'lifecycle':{}}}",
                400,
                "data_stream");
        first.sendRequest("PUT /_component_template/week {'template':{'lifecycle':{'data_retention':'7d'}}}");
        first.sendRequest(
                "PUT /_index_template/retained {'index_patterns':['retained-*'],'data_stream':{},'composed_of':['week']}");
        for (String name : new String[] {"retained-short", "retained-long"}) {
            first.sendRequest("POST /" + name + "/_doc?refresh=true {'@timestamp':0}");
        }
        first.sendRequest("PUT /_data_stream/retained-long/_lifecycle {'data_retention':'30d'}");
        first.sendRequest("POST /retained-long/_rollover");
        first.checkError("PUT /_data_stream/retained-short/_lifecycle {'downsampling':[]}", 400, "downsampling");
        first.checkError("PUT /_data_stream/retained-short/_lifecycle {'data_retention':'6M'}", 400, "value [6M]");
        first.checkError("PUT /retained-short/_settings {'lifecycle.data_stream.enabled':true}", 400, "internal");
        first.sendRequest("PUT /_data_stream/retained-short/_lifecycle {'data_retention':'1s'}");

        Polling.waitUntil(
                "the first backing index is deleted",
                () -> !cluster.getClient()
                        .get("/_data_stream/retained-short")
                        .requireSuccess()
                        .toString()
                        .contains("-000001"));
        checkCount("retained-short", "*", 0);
        checkCount("retained-long", "*", 1);
        second.checkResponse("GET /_data_stream/retained-*/_lifecycle", 200, """
                {'data_streams':[{'name':'retained-long','lifecycle':{'enabled':true,'data_retention':'30d'}},
                 {'name':'retained-short','lifecycle':{'enabled':true,'data_retention':'1s'}}]}""");
        first.sendRequest("DELETE /_data_stream/retained-long/_lifecycle");
        second.checkResponse(
                "GET /_data_stream/retained-long",
                200,
                "{'data_streams':[{'indices':[{'managed_by':'Unmanaged'},{'managed_by':'Unmanaged'}]}]}");
    }

    @Test
    void retainsTheWriteIndexAndAPausedStream() {
        first.sendRequest("PUT /_index_template/instant {'index_patterns':['instant-*'],'data_stream':{}}");
        for (String name : new String[] {"instant-paused", "instant-active"}) {
            first.sendRequest("POST /" + name + "/_doc?refresh=true {'@timestamp':0}");
            first.sendRequest("POST /" + name + "/_rollover");
            first.sendRequest("PUT /_data_stream/%s/_lifecycle {'data_retention':'0s','enabled':%s}"
                    .formatted(name, name.endsWith("active")));
        }

        Polling.waitUntil(
                "only the write index remains",
                () -> cluster.getClient()
                                .get("/_data_stream/instant-active")
                                .requireSuccess()
                                .at("/data_streams/0/indices")
                                .size()
                        == 1);

        checkCount("instant-paused", "*", 1);
        second.checkResponse("GET /_data_stream/instant-active", 200, "{'data_streams':[{'generation':2}]}");
    }

    private void checkCount(String index, String query, int expectedCount) {
        second.checkResponse(
                "POST /%s/_count {'query':{'query_string':{'query':'%s'}}}".formatted(index, query),
                200,
                "{'count':" + expectedCount + "}");
    }
}
