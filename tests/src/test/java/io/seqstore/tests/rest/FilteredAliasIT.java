package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FilteredAliasIT extends SharedCluster {
    @Test
    void everyReadAppliesTheFilterOrIsRefused() {
        createTenants("read");

        second.checkResponse("GET /read-red/_search", 200, "{'hits':{'hits':[{'_id':'1','_score':1.0}]}}");
        second.checkResponse("GET /read-red/_count?q=owner:bob", 200, "{'count':0}");
        second.checkText("GET /_cat/count/read-red?h=count", "1\n");
        second.checkResponse(
                "POST /_msearch {'index':'read-red'}\n{}\n", 200, "{'responses':[{'hits':{'hits':[{'_id':'1'}]}}]}");
        second.checkResponse(
                "POST /read-red/_search {'aggs':{'owners':{'terms':{'field':'owner'}}}}",
                200,
                "{'aggregations':{'owners':{'buckets':[{'key':'ann'}]}}}");
        String scrollId = second.checkResponse(
                        "GET /read-red/_search?scroll=1m&size=1", 200, "{'hits':{'hits':[{'_id':'1'}]}}")
                .required("_scroll_id")
                .asText();
        second.checkResponse("POST /_search/scroll {'scroll_id':'" + scrollId + "'}", 200, "{'hits':{'hits':[]}}");
        for (String request : List.of(
                "GET /read-red/_doc/2",
                "GET /read-red/_source/2",
                "GET /read-red/_operations",
                "POST /read-red/_pit?keep_alive=1m",
                "POST /read-red/_search {'aggs':{'terms':{'terms':{'field':'owner','min_doc_count':0}}}}",
                "POST /read-red/_search {'aggs':{'terms':{'missing':{'field':'x'},'aggregations':{'owners':{'terms':{'field':'owner','min_doc_count':'0'}}}}}}",
                "POST /read-red/_search {'aggs':{'owners':{'terms':{'field':'owner','min_doc_count':0}}}}")) {
            second.checkError(request, 400, "[filter]");
        }
        second.checkResponse(
                "POST /read-red/_mget {'ids':['2']}",
                200,
                "{'docs':[{'error':{'type':'illegal_argument_exception'}}]}");
        second.checkResponse("POST /read-red/_terms_enum {'field':'owner'}", 200, "{'terms':['ann']}");
        second.checkText(
                "POST /read-red/_search?filter_path=hits.hits.highlight {'query':{'term':{'owner':'ann'}},'highlight':{'fields':{'*':{}}}}",
                "{'hits':{'hits':[{'highlight':{'owner':['<em>ann</em>']}}]}}");
        second.sendRequest("GET /read-red/_field_caps?fields=*");

        second.checkResponse("POST /read-red/_delete_by_query {'query':{'match_all':{}}}", 200, "{'deleted':1}");
        assertThat(second.countDocuments("read")).isEqualTo(2);
    }

    @Test
    void namesCombineAsAlternatives() {
        createTenants("combined");
        first.sendRequest("PUT /unfiltered/_doc/1 {'tenant':'green'}");

        assertThat(second.countDocuments("combined-red,combined-blue")).isEqualTo(2);
        assertThat(second.countDocuments("combined-*")).isEqualTo(2);
        assertThat(second.countDocuments("combined-red,unfiltered")).isEqualTo(2);
        assertThat(second.countDocuments("combined-red,combined")).isEqualTo(3);
        assertThat(second.countDocuments("combined,combined-red")).isEqualTo(3);
        assertThat(second.countDocuments("combined-*,-combined-red")).isEqualTo(1);
        assertThat(second.countDocuments("combined-*,-combined-red,-combined-blue"))
                .isZero();
        assertThat(second.countDocuments("combined*,-combined-red")).isEqualTo(3);
        assertThat(second.countDocuments("combined-*,-combined")).isZero();
    }

    @Test
    void filterIsValidatedAndSurvivesARollover() {
        createTenants("rolled");
        first.checkError("PUT /rolled/_alias/invalid {'filter':{'unknown':{}}}", 400, "unknown");

        first.sendRequest("POST /rolled-red/_rollover/rolled-2");
        first.sendRequest("PUT /rolled-2/_doc/4 {'tenant':'blue'}");
        first.sendRequest("PUT /rolled-red/_doc/5 {'tenant':'red'}");

        assertThat(second.countDocuments("rolled-red")).isEqualTo(2);
        second.checkResponse(
                "GET /_alias/rolled-red",
                200,
                "{'rolled-2':{'aliases':{'rolled-red':{'filter':{'term':{'tenant':'red'}},'is_write_index':true}}}}");
    }

    private void createTenants(String index) {
        first.sendRequest("""
                PUT /NAME {'settings':{'number_of_shards':2},
                 'mappings':{'properties':{'tenant':{'type':'keyword'},'owner':{'type':'keyword'}}},
                 'aliases':{'NAME-red':{'filter':{'term':{'tenant':'red'}},'is_write_index':true}}}""".replace("NAME", index));
        first.sendRequest("PUT /NAME/_alias/NAME-blue {'filter':{'term':{'tenant':'blue'}}}".replace("NAME", index));
        first.sendRequest("""
                POST /NAME/_bulk?refresh=true {'index':{'_id':'1'}}
                {'tenant':'red','owner':'ann'}
                {'index':{'_id':'2'}}
                {'tenant':'blue','owner':'bob'}
                {'index':{'_id':'3'}}
                {'tenant':'green','owner':'eve'}
                """.replace("NAME", index));
    }
}
