/** The parts of {@link io.seqstore.controller.ControllerClient}. Unless they say otherwise, they run on its executor. */
package io.seqstore.controller.client;
