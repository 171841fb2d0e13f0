package io.seqstore.tests.injection;

import java.util.concurrent.atomic.AtomicInteger;

/** The current fault of this process, with the number of events that have matched it. */
record ActiveFault(Fault fault, AtomicInteger matchCount) {
    private static volatile ActiveFault current = new ActiveFault(new Fault.None(), new AtomicInteger());

    static ActiveFault getCurrent() {
        return current;
    }

    static void setCurrent(Fault fault) {
        current = new ActiveFault(fault, new AtomicInteger());
    }

    void logTrigger(Object subject) {
        System.out.println(Fault.TRIGGERED_MESSAGE + fault + " at " + subject);
    }
}
