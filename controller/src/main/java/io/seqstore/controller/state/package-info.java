/**
 * The replicated state and its planner. A plan first applies its commands, then evaluates each affected shard: {@link
 * io.seqstore.controller.state.PrimarySelector} names its primary and {@link io.seqstore.controller.state.CopyPlanner}
 * its copies. One entry therefore holds the failure of a rack together with all its promotions.
 */
package io.seqstore.controller.state;
