package io.seqstore.client.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Generates log lines from 4,096 templates of Zipf-distributed words with variable identifiers, addresses and numbers. */
final class MessageGenerator {
    static final String COMMON_PHRASE = "connection closed";

    private static final int TEMPLATE_COUNT = 4096;
    private static final String[] WORDS = """
            request connection closed for from to block received failed instance task session server client started with \
            user file error response timeout worker finished in on of stored memory packet cache container status retry \
            lease sending opened attempt queue query transaction committed replica executor partition broadcast thread \
            scheduler resource manager handler exception invalid missing expired token authentication accepted rejected \
            socket channel stream buffer snapshot checkpoint leader election follower heartbeat volume mounted image \
            network interface address route upstream backend gateway payment order invoice cart item report metrics \
            configuration loaded updated deleted created shutdown interrupted terminated allocated released waiting \
            lock index shard segment kernel parity corrected instruction register processor temperature fan power \
            notification subscription delivery consumer producer offset rebalance migration schema table column""".split(" ");
    private static final String[] NON_ASCII_WORDS =
            "ошибка запрос соединение пользователь сервер größe échec réponse conexión überprüfung 接続 失敗しました ユーザー 要求 処理完了 データベース"
                    .split(" ");
    private static final ZipfSampler WORD_SAMPLER = new ZipfSampler(WORDS.length);

    private enum Variable {
        NUMBER,
        LONG_NUMBER,
        HEX,
        REQUEST_UUID,
        ADDRESS,
        MILLISECONDS,
        NONE
    }

    private record Fragment(byte[] text, Variable variable) {}

    private final Fragment[][] templates = new Fragment[TEMPLATE_COUNT][];

    MessageGenerator(long seed, boolean nonAscii) {
        SplittableRandom random = new SplittableRandom(seed);
        Arrays.setAll(templates, index -> createTemplate(random, nonAscii));
    }

    /** Each service logs from one eighth of the templates. */
    void appendLine(TextBuffer output, RandomGenerator random, int service) {
        for (Fragment fragment : templates[8 * random.nextInt(TEMPLATE_COUNT / 8) + service % 8]) {
            output.appendBytes(fragment.text);
            long bits = random.nextLong() >>> 1;
            switch (fragment.variable) {
                case NUMBER -> output.appendDecimal((bits >>> 8) % (16L << (bits & 15)));
                case LONG_NUMBER -> output.appendAscii("id_").appendDecimal(bits, 14);
                case HEX -> output.appendAscii("0x").appendHex(bits, 8);
                case REQUEST_UUID ->
                    output.appendHex(bits, 8)
                            .appendAscii("-")
                            .appendHex(bits >>> 32, 4)
                            .appendAscii("-4")
                            .appendHex(bits >>> 48, 3)
                            .appendAscii("-")
                            .appendHex(random.nextLong(), 4)
                            .appendAscii("-")
                            .appendHex(random.nextLong(), 12);
                case ADDRESS ->
                    output.appendAscii("10.")
                            .appendDecimal(bits & 3)
                            .appendAscii(".")
                            .appendDecimal((bits >>> 8) & 63)
                            .appendAscii(".")
                            .appendDecimal((bits >>> 16) & 255)
                            .appendAscii(":")
                            .appendDecimal(8000 + ((bits >>> 24) & 15));
                case MILLISECONDS -> output.appendDecimal(bits % 900).appendAscii(" ms");
                case NONE -> {}
            }
        }
    }

    static void appendShortLine(TextBuffer output, RandomGenerator random) {
        output.appendAscii(WORDS[WORD_SAMPLER.sampleRank(random)])
                .appendAscii(" ")
                .appendAscii(WORDS[WORD_SAMPLER.sampleRank(random)])
                .appendAscii(" ")
                .appendDecimal(random.nextInt(1000));
    }

    private static Fragment[] createTemplate(RandomGenerator random, boolean nonAscii) {
        Fragment[] fragments = new Fragment[2 + random.nextInt(4)];
        StringBuilder text = new StringBuilder("org.%s.%s.%s: "
                .formatted(WORDS[random.nextInt(8)], WORDS[random.nextInt(32)], WORDS[random.nextInt(WORDS.length)]));
        for (int index = 0; index < fragments.length; index++) {
            for (int remaining = 1 + random.nextInt(4); remaining > 0; remaining--) {
                text.append(
                                nonAscii && random.nextInt(3) == 0
                                        ? NON_ASCII_WORDS[random.nextInt(NON_ASCII_WORDS.length)]
                                        : WORDS[WORD_SAMPLER.sampleRank(random)])
                        .append(' ');
            }
            fragments[index] = new Fragment(
                    text.toString().getBytes(UTF_8), Variable.values()[random.nextInt(Variable.values().length)]);
            text = new StringBuilder(random.nextInt(4) == 0 ? ", " : " ");
        }
        return fragments;
    }
}
