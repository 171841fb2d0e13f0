/** The parts of {@link io.seqstore.controller.ControllerServer} whose state is not replicated. */
package io.seqstore.controller.server;
