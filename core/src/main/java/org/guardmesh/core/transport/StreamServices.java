package org.guardmesh.core.transport;

import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.transport.anypath.AnypathForwarder;
import org.guardmesh.core.transport.custody.CandidateSelector;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.ForwardingEngine;
import org.guardmesh.core.transport.site.CommandSites;

/** The parts of this node that all of its streams share. */
record StreamServices(
    NodeContext context,
    LinkLayer link,
    RoutingService routing,
    RadioAirtime airtime,
    ChannelTiming timing,
    ChannelTiming voiceTiming,
    ForwardingEngine engine,
    CommandGradient gradient,
    CandidateSelector candidates,
    CommandSites sites,
    AnypathForwarder forwarder) {}
