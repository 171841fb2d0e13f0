/** What the controller needs from its process. Production and the simulator each implement it. */
package io.seqstore.controller.port;
