/** The deadline, cancellation, heap reservation and preemption of a running search. */
package io.seqstore.search.task;
