package io.seqstore.client.bench;

import java.util.List;

/**
 * The searches of a benchmark. {@link SearchLoad} replaces the placeholders of a template in each request, so no result
 * cache can answer it. The bucket counts of an aggregation named {@code result} must add up to the hit total.
 */
public enum SearchKind {
    RARE_TERM("{'query':{'term':{'trace.id$keyword':'$trace'}}}"),
    COMMON_TERM("{'query':{'match':{'message':'$text'}}}"),
    PHRASE("{'query':{'match_phrase':{'message':'$text'}}}"),
    NEWEST_500("{'size':500,'sort':[$newest]}"),
    HISTOGRAM(createAggregation("$range", "'result':$histogram")),
    TERMS(createAggregation(
            "{'bool':{'filter':[$range,{'match':{'log.level':'ERROR'}}]}}",
            "'result':{'terms':{'missing':'none','field':'service.name$keyword'}}")),
    FILTERED_HISTOGRAM(createAggregation(createFilter("message:$text"), "'result':$histogram")),
    LOG_VOLUME(createAggregation(
            "$range", "'result':{'terms':{$missing'field':'log.level$keyword'},'aggs':{'time':$histogram}}")),
    LOG_PANEL("{'size':500,'sort':[$newest,{'_doc':'desc'}],'fields':['@timestamp'],'aggs':{'time':$histogram},"
            + "'highlight':{'fields':{'*':{}},'fragment_size':2147483647},'query':" + createFilter("$text") + "}"),
    PREFIX(createNewestHits("message:0x$hex* AND log.level:WARN")),
    LEADING_WILDCARD(createNewestHits("message:*$hex$hex*")),
    KEYWORD_WILDCARD(createNewestHits("url.path$keyword:*orders*$number")),
    NUMERIC_RANGE(createAggregation(createFilter("http.status_code:>=500 AND http.bytes:>$number00"), "")),
    SORT_AFTER(
            "{'size':100,'query':$range,'sort':[{'event.duration':'desc'},$newest],'search_after':[$number000000,0]}"),
    MANY_TERMS(createAggregation("$range", "'result':{'terms':{$missing'field':'user.id$keyword'}}")),
    CARDINALITY(createAggregation("$range", "'users':{'cardinality':{'field':'user.id$keyword'}}")),
    PERCENTILES(createAggregation("$range", "'latency':{'percentiles':{'field':'event.duration'}}")),
    FILTERS(createAggregation(
            "$range",
            "'matches':{'filters':{'filters':[{'match':{'message':'$text'}},{'range':{'http.status_code':{'gte':400}}}]},"
                    + "'aggs':{'time':$histogram}}")),
    NESTED_METRICS(
            createAggregation(
                    "$range",
                    "'result':{'terms':{$missing'field':'host.name$keyword'},'aggs':{'time':{'date_histogram':"
                            + "{'field':'@timestamp','fixed_interval':'1m'},'aggs':{'bytes':{'avg':{'field':'http.bytes'}}}}}}"));

    static final List<SearchKind> DEFAULTS = List.of(RARE_TERM, COMMON_TERM, PHRASE, NEWEST_500, HISTOGRAM, TERMS);

    /** JSON with single quotes. */
    final String template;

    SearchKind(String template) {
        this.template = template.replace("$newest", "{'@timestamp':{'order':'desc','unmapped_type':'date'}}")
                .replace("$histogram", "{'date_histogram':{'field':'@timestamp','fixed_interval':'1m'}}")
                .replace("$range", "{'range':{'@timestamp':{'gte':$start,'format':'epoch_millis'}}}");
    }

    private static String createFilter(String queryString) {
        return "{'bool':{'filter':[$range,{'query_string':{'query':'" + queryString + "'}}]}}";
    }

    private static String createNewestHits(String queryString) {
        return "{'size':100,'sort':[$newest],'query':" + createFilter(queryString) + "}";
    }

    private static String createAggregation(String query, String aggregations) {
        return "{'size':0,'track_total_hits':true,'query':" + query + ",'aggs':{" + aggregations + "}}";
    }
}
