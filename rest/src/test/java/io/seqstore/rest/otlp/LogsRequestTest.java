package io.seqstore.rest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.opentelemetry.proto.collector.logs.v1.ExportLogsServiceRequest;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.ArrayValue;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.common.v1.KeyValueList;
import io.opentelemetry.proto.logs.v1.LogRecord;
import io.opentelemetry.proto.logs.v1.SeverityNumber;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.column.JsonValidator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogsRequestTest {
    private static final String FULL_DOCUMENT = """
            {'@timestamp':'2027-01-05T10:00:00.123456789Z','observed_timestamp':'2027-01-05T10:00:01.000000000Z',
             'severity_text':'ERROR','severity_number':18,'trace_id':'0102030405060708090a0b0c0d0e0fff','span_id':'ab02030405060708',
             'flags':1,'event_name':'payment.failed','dropped_attributes_count':2,
             'attributes':{'text':'a\\'b\\n\\u0001é😀','integer':-9007199254740993,'double':2.0,'nan':'NaN','flag':false,
              'bytes':'00ff','none':null,'array':[1,{'k':'v'}]},
             'body':{'text':'payment failed'},'data_stream':{'type':'logs','dataset':'shop_web.otel','namespace':'eu-1'},
             'scope':{'schema_url':'s2','name':'library','version':'1'},
             'resource':{'schema_url':'s1','attributes':{'service.name':'checkout'}}}""";

    /** Keys follow values, and records precede their scope and resource. */
    private static final String FULL_JSON_REQUEST = """
            \uFEFF{'unknown':[{'resourceLogs':1}],'resourceLogs':[{'scopeLogs':[{'logRecords':[{
              'timeUnixNano':'1799143200123456789','observedTimeUnixNano':1799143201000000000,
              'severityNumber':'SEVERITY_NUMBER_ERROR2','severity_text':'ERROR','traceId':'0102030405060708090A0B0C0D0E0FFF',
              'spanId':'ab02030405060708','flags':1,'eventName':'payment.failed','droppedAttributesCount':2,
              'body':{'stringValue':'payment failed'},'attributes':[
               {'value':{'stringValue':'a\\'b\\n\\u0001é😀'},'key':'text'},{'key':'integer','value':{'intValue':'-9007199254740993'}},
               {'key':'double','value':{'doubleValue':2}},{'key':'nan','value':{'doubleValue':'NaN'}},
               {'key':'flag','value':{'boolValue':false}},{'key':'bytes','value':{'bytesValue':'AP8='}},{'key':'none','value':null},
               {'key':'data_stream.namespace','value':{'stringValue':'EU-1'}},
               {'key':'array','value':{'arrayValue':{'values':[{'intValue':1},
                {'kvlistValue':{'values':[{'key':'k','value':{'stringValue':'v'}}]}}]}}}]}],
              'scope':{'name':'library','version':'1','attributes':[]},'schemaUrl':'s2'}],
             'resource':{'attributes':[{'key':'data_stream.dataset','value':{'stringValue':'Shop-Web'}},
              {'key':'data_stream.namespace','value':{'stringValue':'hidden'}},
              {'key':'service.name','value':{'stringValue':'checkout'}}]},'schemaUrl':'s1'}]}\r
            """;

    @Test
    void convertsEveryFieldInBothEncodings() throws IOException {
        assertThat(decodeDocuments(Encoding.PROTOBUF, createFullRequest())).containsExactly(parseJson(FULL_DOCUMENT));
        assertThat(decodeDocuments(Encoding.JSON, encodeJson(FULL_JSON_REQUEST)))
                .containsExactly(parseJson(FULL_DOCUMENT));
        assertThat(decodeRequest(Encoding.PROTOBUF, createFullRequest()).getDataStreamName(0))
                .isEqualTo("logs-shop_web.otel-eu-1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {} | /@timestamp | '1970-01-01T00:00:07.000000000Z'
            {'observedTimeUnixNano':'5'} | /@timestamp | '1970-01-01T00:00:00.000000005Z'
            {'timeUnixNano':'18446744073709551615'} | /@timestamp | '2554-07-21T23:34:33.709551615Z'
            {} | /data_stream | {'type':'logs','dataset':'generic.otel','namespace':'default'}
            {'attributes':[{'key':'data_stream.namespace','value':{'stringValue':'<a/b>, *'}}]} | /data_stream/namespace | '_a_b____'
            {'attributes':[{'key':'event.name','value':{'stringValue':'click'}}]} | /event_name | 'click'
            {'attributes':[{'value':{'intValue':1}},{'key':'a'}]} | /attributes | {'':1,'a':null}
            {'body':{'intValue':1}} | /body | {'text':1}
            {'body':{'kvlistValue':{}}} | /body | {'structured':{}}
            {'body':{'arrayValue':{'values':[{'kvlistValue':{}}]}}} | /body | {'structured':[{}]}
            {'body':{'arrayValue':{'values':[{'intValue':1},{}]}}} | /body | {'structured':{'value':[1,null]}}
            {'body':{}} | /body |
            {'timeUnixNano':1.7993664e+18} | /@timestamp | '2027-01-08T00:00:00.000000000Z'
            {'body':{'intValue':'-1E3'}} | /body | {'text':-1000}
            {'severityNumber':9.0} | /severity_number | 9
            {'body':{'bytesValue':'YQ'}} | /body | {'text':'61'}
            {'body':{'bytesValue':'+/8'}} | /body | {'text':'fbff'}
            {'body':{'bytesValue':'-_8='}} | /body | {'text':'fbff'}
            {'traceId':'00000000000000000000000000000000'} | /trace_id |
            """)
    void convertsRecord(String record, String pointer, String expectedJson) throws IOException {
        JsonNode value =
                decodeDocuments(Encoding.JSON, wrapRecord(record)).getFirst().at(pointer);
        assertThat(value).isEqualTo(parseJson(expectedJson == null ? "" : expectedJson));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'timeUnixNano':'yesterday'} | [timeUnixNano] at byte
            {'body':{'intValue':'1.5'}} | 64-bit integer
            {'body':{'intValue':'1e19'}} | 64-bit integer
            {'body':{'intValue':'1e2000000000'}} | 64-bit integer
            {'body':{'intValue':'1e-2000000000'}} | 64-bit integer
            {'body':'text'} | [body] at byte
            {'attributes':{'a':1}} | must be an array
            {'severityText':1} | must be a string
            {'body':{'bytesValue':'!'}} | base64
            {'attributes':[{'key':'a','key':'b'}]} | more than one [key]
            {}]}]}]}{'resourceLogs':[{'scopeLogs':[{'logRecords':[ | more than one JSON value
            """)
    void rejectsMalformedRecord(String record, String expectedMessage) {
        assertThatThrownBy(() -> decodeRequest(Encoding.JSON, wrapRecord(record)))
                .isInstanceOf(StoreException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void convertsRandomBytesAsTheJdkDecodesThem() throws IOException {
        Random random = new Random(1);
        byte[] alphabet = "aaaaaaaaaaaa !#\"\\]\n\0\u001f\u007fé€😀".getBytes(UTF_8);
        for (int round = 0; round < 3000; round++) {
            byte[] text = new byte[random.nextInt(40)];
            for (int index = 0; index < text.length; index++) {
                text[index] = alphabet[random.nextInt(round % 2 == 0 ? 21 : alphabet.length)];
            }
            UnknownFieldSet stringValue = UnknownFieldSet.newBuilder()
                    .mergeLengthDelimitedField(1, ByteString.copyFrom(text))
                    .build();
            ExportLogsServiceRequest.Builder request = ExportLogsServiceRequest.newBuilder();
            request.addResourceLogsBuilder()
                    .addScopeLogsBuilder()
                    .addLogRecordsBuilder()
                    .setBody(AnyValue.newBuilder().setUnknownFields(stringValue));
            JsonNode document = decodeDocuments(
                            Encoding.PROTOBUF, request.build().toByteArray())
                    .getFirst();
            assertThat(document.at("/body/text").asText()).isEqualTo(new String(text, UTF_8));
        }
    }

    @Test
    void convertsOrRejectsEveryCorruptedRequest() {
        Random random = new Random(2);
        int rejectedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            Encoding encoding = round % 2 == 0 ? Encoding.JSON : Encoding.PROTOBUF;
            byte[] body = encoding == Encoding.JSON ? encodeJson(FULL_JSON_REQUEST) : createFullRequest();
            body[random.nextInt(body.length)] = (byte) random.nextInt();
            int length = round % 3 == 0 ? random.nextInt(body.length) : body.length;
            try {
                LogsRequest.decodeBody(encoding, body, 0, length, _ -> {}, 0);
            } catch (StoreException failure) {
                assertThat(failure.getStatus()).isEqualTo(400);
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(5000, 19_000);
    }

    @Test
    void boundsNestingAndRepeatedResources() throws IOException {
        AnyValue nested = AnyValue.getDefaultInstance();
        for (int depth = 0; depth < 300; depth++) {
            nested = AnyValue.newBuilder()
                    .setArrayValue(ArrayValue.newBuilder().addValues(nested))
                    .build();
        }
        ExportLogsServiceRequest.Builder deep = ExportLogsServiceRequest.newBuilder();
        deep.addResourceLogsBuilder()
                .addScopeLogsBuilder()
                .addLogRecordsBuilder()
                .setBody(nested);
        deep.getResourceLogsBuilder(0)
                .getScopeLogsBuilder(0)
                .addLogRecordsBuilder()
                .setBody(createString("valid"));
        assertOnlyFirstRecordIsTooDeep(Encoding.PROTOBUF, deep.build().toByteArray());
        assertOnlyFirstRecordIsTooDeep(
                Encoding.JSON,
                wrapRecord("{'body':" + "{'kvlistValue':{'values':[{'key':'k','value':".repeat(5000) + "{}"
                        + "}]}}".repeat(5000) + "},{'body':{'stringValue':'valid'}}"));

        ExportLogsServiceRequest.Builder wide = ExportLogsServiceRequest.newBuilder();
        var scopeLogs =
                wide.addResourceLogsBuilder().setSchemaUrl("x".repeat(1 << 20)).addScopeLogsBuilder();
        for (int index = 0; index < 2000; index++) {
            scopeLogs.addLogRecords(LogRecord.getDefaultInstance());
        }
        byte[] body = wide.build().toByteArray();
        AtomicLong reservedBytes = new AtomicLong();
        assertThatThrownBy(() ->
                        LogsRequest.decodeBody(Encoding.PROTOBUF, body, 0, body.length, reservedBytes::addAndGet, 0))
                .hasMessageContaining("each with its resource and scope, exceed");
        assertThat(reservedBytes.get()).isBetween(1L << 20, 8L << 20);
    }

    @ParameterizedTest
    @CsvSource({"a,a", "é,é", "😀,😀", "\\u0061,a", "\\\\,_"})
    void cutsADataStreamNameOfAnyLength(String encodedCharacter, String expectedCharacter) {
        for (int offset = 0; offset < 6; offset++) {
            String value = encodedCharacter.repeat(200) + "b".repeat(offset) + encodedCharacter.repeat(5000);
            byte[] body = wrapRecord(
                    "{'attributes':[{'key':'data_stream.namespace','value':{'stringValue':'" + value + "'}}]}");

            assertThat(decodeRequest(Encoding.JSON, body).getDataStreamName(0))
                    .isEqualTo("logs-generic.otel-"
                            + expectedCharacter.repeat(100 / expectedCharacter.getBytes(UTF_8).length));
        }
    }

    @Test
    void reservesTheLevelsOfASkippedValue() {
        byte[] body = wrapRecord("{'unknown':" + "[".repeat(100_000) + "]".repeat(100_000) + "}");
        AtomicLong reservedBytes = new AtomicLong();

        LogsRequest.decodeBody(Encoding.JSON, body, 0, body.length, reservedBytes::addAndGet, 0);

        assertThat(reservedBytes.get()).isGreaterThan(48 * 100_000L);
    }

    private static void assertOnlyFirstRecordIsTooDeep(Encoding encoding, byte[] body) throws IOException {
        List<JsonNode> documents = decodeDocuments(encoding, body);
        byte[] first = Json.MAPPER.writeValueAsBytes(documents.getFirst());

        assertThatThrownBy(() -> new JsonValidator(first, first.length, false).validateDocument(0))
                .hasMessageContaining("100 levels");
        assertThat(documents.get(1).at("/body/text").asText()).isEqualTo("valid");
    }

    private static byte[] createFullRequest() {
        ExportLogsServiceRequest.Builder request = ExportLogsServiceRequest.newBuilder();
        var resourceLogs = request.addResourceLogsBuilder().setSchemaUrl("s1");
        resourceLogs
                .getResourceBuilder()
                .addAttributes(createAttribute("data_stream.dataset", createString("Shop-Web")))
                .addAttributes(createAttribute("data_stream.type", createString("logs")))
                .addAttributes(createAttribute("service.name", createString("checkout")));
        var scopeLogs = resourceLogs.addScopeLogsBuilder().setSchemaUrl("s2");
        scopeLogs
                .getScopeBuilder()
                .setName("library")
                .setVersion("1")
                .addAttributes(createAttribute("data_stream.namespace", createString("eu-1")));
        KeyValueList.Builder object = KeyValueList.newBuilder().addValues(createAttribute("k", createString("v")));
        ArrayValue.Builder array = ArrayValue.newBuilder()
                .addValues(AnyValue.newBuilder().setIntValue(1))
                .addValues(AnyValue.newBuilder().setKvlistValue(object));
        scopeLogs
                .addLogRecordsBuilder()
                .setTimeUnixNano(1799143200123456789L)
                .setObservedTimeUnixNano(1799143201000000000L)
                .setSeverityNumber(SeverityNumber.SEVERITY_NUMBER_ERROR2)
                .setSeverityText("ERROR")
                .setTraceId(ByteString.fromHex("0102030405060708090a0b0c0d0e0fff"))
                .setSpanId(ByteString.fromHex("ab02030405060708"))
                .setFlags(1)
                .setEventName("payment.failed")
                .setDroppedAttributesCount(2)
                .setBody(createString("payment failed"))
                .setUnknownFields(
                        UnknownFieldSet.newBuilder().mergeVarintField(1000, 1).build())
                .addAttributes(createAttribute("text", createString("a\"b\n\u0001é😀")))
                .addAttributes(createAttribute("integer", AnyValue.newBuilder().setIntValue(-9007199254740993L)))
                .addAttributes(createAttribute("double", AnyValue.newBuilder().setDoubleValue(2)))
                .addAttributes(createAttribute("nan", AnyValue.newBuilder().setDoubleValue(Double.NaN)))
                .addAttributes(createAttribute("flag", AnyValue.newBuilder().setBoolValue(false)))
                .addAttributes(
                        createAttribute("bytes", AnyValue.newBuilder().setBytesValue(ByteString.fromHex("00ff"))))
                .addAttributes(createAttribute("none", AnyValue.newBuilder()))
                .addAttributes(createAttribute("array", AnyValue.newBuilder().setArrayValue(array)));
        return request.build().toByteArray();
    }

    private static AnyValue.Builder createString(String text) {
        return AnyValue.newBuilder().setStringValue(text);
    }

    private static KeyValue.Builder createAttribute(String key, AnyValue.Builder value) {
        return KeyValue.newBuilder().setKey(key).setValue(value);
    }

    private static byte[] wrapRecord(String record) {
        return encodeJson("{'resourceLogs':[{'scopeLogs':[{'logRecords':[" + record + "]}]}]}");
    }

    private static byte[] encodeJson(String json) {
        return json.replace('\'', '"').getBytes(UTF_8);
    }

    private static JsonNode parseJson(String json) throws IOException {
        return Json.MAPPER.readTree(encodeJson(json));
    }

    /** The body starts inside its array, as a pooled one does. */
    private static LogsRequest decodeRequest(Encoding encoding, byte[] body) {
        byte[] array = new byte[body.length + 5];
        System.arraycopy(body, 0, array, 5, body.length);
        return LogsRequest.decodeBody(encoding, array, 5, body.length, _ -> {}, 7000);
    }

    private static List<JsonNode> decodeDocuments(Encoding encoding, byte[] body) throws IOException {
        LogsRequest request = decodeRequest(encoding, body);
        List<JsonNode> documents = new ArrayList<>();
        for (int index = 0; index < request.getRecordCount(); index++) {
            byte[] document = new byte[request.getDocumentLength(index)];
            assertThat(request.copyDocument(index, document, 0)).isEqualTo(document.length);
            documents.add(Json.MAPPER.readTree(document));
        }
        return documents;
    }
}
