package io.seqstore.tests.history;

import com.fasterxml.jackson.databind.MappingIterator;
import io.seqstore.common.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The events of one run. */
public record RecordedHistory(List<Event> events) {
    public static RecordedHistory read(Path file) throws IOException {
        try (MappingIterator<Event> events = Json.MAPPER.readerFor(Event.class).readValues(file.toFile())) {
            return new RecordedHistory(events.readAll());
        }
    }

    public <T extends Event> List<T> getEvents(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    public Event.Header getHeader() {
        return (Event.Header) events.getFirst();
    }

    public RecordedHistory append(List<Event> laterEvents) {
        return new RecordedHistory(
                Stream.concat(events.stream(), laterEvents.stream()).toList());
    }
}
