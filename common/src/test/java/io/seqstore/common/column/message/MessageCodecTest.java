package io.seqstore.common.column.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.seqstore.common.column.message.MessageEncoder.EncodedMessages;
import io.seqstore.common.wire.WireReader;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
    private MessageEncoder encoder = new MessageEncoder(1 << 21);
    private final MessageDecoder decoder = new MessageDecoder();
    private final Random random = new Random(1);

    @Test
    void restoresFuzzedMessagesInAnyOrder() {
        int seedCount = Integer.getInteger("seeds", 400);
        int encodedCount = 0;
        for (int seed = 0; seed < seedCount; seed++) {
            List<String> messages = new MessageFuzzer(seed).generateMessages();
            EncodedMessages encoded = encodeMessages(messages, 1 + random.nextInt(700));
            if (encoded != null) {
                assertThat(decodeMessages(encoded)).as("seed=%d", seed).isEqualTo(messages);
                encodedCount++;
            }
        }
        assertThat(encodedCount).isGreaterThan(seedCount / 2);
    }

    @Test
    void storesLittleMoreThanTheEntropyOfTheVariables() {
        List<String> messages = generateMessages(
                20_000,
                index -> "2027-01-01T00:00:%02d.%03dZ request %d from 10.0.0.%d took %d ms"
                        .formatted(index / 1000, index % 1000, index, random.nextInt(256), random.nextInt(256)));

        EncodedMessages encoded = encodeMessages(messages, 512);

        assertThat(decodeMessages(encoded)).isEqualTo(messages);
        int pageBytes = encoded.pages().stream().mapToInt(page -> page.length).sum();
        assertThat((pageBytes + encoded.dictionary().length) / 20_000.0).isBetween(2.0, 2.2);
    }

    @Test
    void refusesTextWithoutTemplates() {
        assertThat(encodeMessages(generateMessages(5000, _ -> generateLetters(80)), 512))
                .isNull();
        assertThat(encodeMessages(List.of(), 512)).isNull();
    }

    @Test
    void restoresValuesWithMoreVariablesThanAPathHasEdges() {
        List<String> messages = generateMessages(
                5000,
                _ -> random.ints(TemplateGraph.MAX_PATH_EDGES + 20, 0, 100)
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining(" ")));

        assertThat(decodeMessages(encodeMessages(messages, 512))).isEqualTo(messages);
    }

    /** Each number has two symbols: its value, and whether the list ends. */
    @Test
    void heapFollowsTheLimitOnStepsAndNotTheNumberOfVariables() {
        int maxStepCount = 1 << 17;
        List<String> messages = generateMessages(
                8000,
                _ -> random.ints(random.nextInt(1, 400), 0, 10)
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining(",")));
        long textBytes = messages.stream().mapToLong(String::length).sum();
        encoder = new MessageEncoder(maxStepCount);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long earlierBytes = threads.getCurrentThreadAllocatedBytes();
        EncodedMessages encoded = encodeMessages(messages, 256);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - earlierBytes;

        assertThat(decodeMessages(encoded)).isEqualTo(messages);
        // The total includes garbage, and the copies of the text that this test makes.
        assertThat(allocatedBytes)
                .isLessThan((long) MessageEncoder.HEAP_BYTES_PER_STEP * maxStepCount + 10 * textBytes);
    }

    @Test
    void refusesMoreValuesThanTheLimitOnStepsCanHold() {
        encoder = new MessageEncoder(10_000);

        assertThat(encodeMessages(generateMessages(4000, index -> "request number " + index), 512))
                .isNotNull();
        assertThat(encodeMessages(generateMessages(5000, index -> "request number " + index), 512))
                .isNull();
    }

    @Test
    void storesNewTemplatesAsTextOnceTheDictionaryIsFull() {
        String common = "a frequent message that is much longer than the rare ones ".repeat(3);
        List<String> messages =
                generateMessages(60_000, index -> index % 2 == 0 ? common + index : generateLetters(60));

        EncodedMessages encoded = encodeMessages(messages, 512);

        assertThat(decodeMessages(encoded)).isEqualTo(messages);
        assertThat(encoded.dictionary().length).isLessThan(500_000);
    }

    private static List<String> generateMessages(int count, IntFunction<String> generator) {
        return IntStream.range(0, count).mapToObj(generator).toList();
    }

    private String generateLetters(int length) {
        return random.ints(length, 'g', 'z').mapToObj(Character::toString).collect(Collectors.joining());
    }

    private EncodedMessages encodeMessages(List<String> messages, int pageSize) {
        int[] valueEnds = new int[messages.size()];
        for (int index = 0, end = 0; index < valueEnds.length; index++) {
            end += messages.get(index).length();
            valueEnds[index] = end;
        }
        int[] pageEnds = IntStream.rangeClosed(1, Math.ceilDiv(messages.size(), pageSize))
                .map(page -> Math.min(messages.size(), page * pageSize))
                .toArray();
        String padding = "7".repeat(MessageEncoder.PADDING_BYTES);
        return encoder.encode((String.join("", messages) + padding).getBytes(ISO_8859_1), valueEnds, pageEnds);
    }

    private List<String> decodeMessages(EncodedMessages encoded) {
        MessageDictionary dictionary = MessageDictionary.readFrom(new WireReader(encoded.dictionary()));
        List<String> messages = new ArrayList<>();
        for (byte[] page : encoded.pages()) {
            String[] values = new String[decoder.openPage(dictionary, page, 0, page.length)];
            List<Integer> order =
                    new ArrayList<>(IntStream.range(0, values.length).boxed().toList());
            Collections.shuffle(order, random);
            byte[] target = new byte[decoder.getRequiredCapacity()];
            for (int index : order) {
                values[index] = new String(target, 0, decoder.writeValue(index, target, 0), ISO_8859_1);
            }
            Collections.addAll(messages, values);
        }
        return messages;
    }
}
