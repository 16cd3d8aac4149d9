package org.guardmesh.core.transport.tree;

import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.ForwardingEngine;
import org.guardmesh.core.transport.send.Grant;
import org.guardmesh.core.transport.send.Signaler;

/** The parts of one stream at this node that its tree and its path to command share. */
public record StreamParts(
    NodeContext context,
    StreamState state,
    ChunkStore store,
    Grant grant,
    Signaler signaler,
    ChannelTiming timing,
    ForwardingEngine.StreamQueue queue) {}
