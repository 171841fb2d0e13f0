package io.seqstore.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.controller.protocol.RuntimeFile;
import io.seqstore.controller.state.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogPositionRecordTest {
    @TempDir
    Path directory;

    @Test
    void listsProcessesUntilOneBeginsItsIncarnation() throws IOException {
        assertThat(openRecord().beginRegistration(1)).isEmpty();
        assertThat(openRecord().beginRegistration(2)).containsExactly(1L);
        LogPositionRecord record = openRecord();
        assertThat(record.beginRegistration(3)).containsExactly(2L, 1L);
        assertThat(openRecord().readFinalPosition()).isNull();

        record.beginIncarnation(7, 8, 3);
        record.close();

        assertThat(openRecord().readFinalPosition().logPosition()).isEqualTo(3);
        assertThat(openRecord().beginRegistration(4)).isEmpty();
    }

    @Test
    void processThatCannotRecordItsPositionIsNotListed() throws IOException {
        LogPositionRecord record = openRecord();
        record.beginRegistration(1);
        Files.createDirectory(Path.of(RuntimeFile.resolvePath(directory, "a", Path.of("/data/log.position")) + ".new"));

        record.beginIncarnation(7, 8, 9);

        assertThat(openRecord().beginRegistration(2)).isEmpty();
    }

    /** A clone in another container has the same node.name, path.data and path.runtime. */
    @Test
    void positionOfARunningProcessIsNotFinal() throws IOException {
        LogPositionRecord record = openRecord();
        record.beginIncarnation(7, 8, 3);

        assertThat(openRecord().readFinalPosition()).isNull();

        record.updatePosition(4);
        record.close();
        assertThat(openRecord().readFinalPosition().logPosition()).isEqualTo(4);
    }

    @Test
    void registrationOfACloneKeepsTheRecordOfTheRunningProcess() throws IOException {
        LogPositionRecord record = openRecord();
        record.beginIncarnation(7, 8, 3);

        openRecord().beginRegistration(1);
        record.updatePosition(4);
        record.close();

        assertThat(openRecord().readFinalPosition()).isEqualTo(new Command.RecordFinalPosition("a", 7, "8", 4));
    }

    private LogPositionRecord openRecord() {
        return new LogPositionRecord(directory, "a", Path.of("/data"));
    }
}
