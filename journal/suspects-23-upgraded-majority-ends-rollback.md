# suspects-23: restarting two nodes of a running 0.2.0 cluster could not be undone

**Found by** the independent follow-up of suspects.

**Symptom.** Two of three nodes of 0.2.0 were restarted on this release, which is unsupported. They raised the feature level, the third had no quorum, and 0.2.0 then refused both directories.

**Cause.** The first registration raises the level to the release's minimum. [That design](600-dropping-feature-level-1.md) took an upgraded leader as proof that all older nodes had stopped, but it only proves an upgraded majority of controllers.

**Fix.** Below its minimum level, a node first pings every registered node, and does not register while an older release answers or refuses the connection. An older node that is paused or cut off looks stopped.

**Cost.** Up to 5 s, once, if a machine is down during the upgrade from level 1.

**Test.** `ReleaseUpgradeIT#majorityThatWasUpgradedBesideARunningNodeRollsBack` failed without the fix, from 0.2.0 and from 0.3.0 at level 1.
