package io.seqstore.controller.raft;

/** What a controller knows about the completeness of its Raft directory. */
public enum DirectoryState {
    /** It is known to be erased, corrupt, copied or old. */
    REPLACED,

    /** It shows no sign of replacement, but may be a block-level image. */
    UNVERIFIED,

    /** It holds every vote and entry that the other controllers rely on. */
    CURRENT
}
