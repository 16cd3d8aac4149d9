package org.guardmesh.core.service.alert;

import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.Router;

/** The collaborators that the parts of the alert service have in common. */
record AlertParts(
    NodeContext context,
    LinkLayer linkLayer,
    AlertLink link,
    Flooder flooder,
    Router router,
    PeerSelector peers,
    Keyring keyring,
    AlertLog log,
    AlertApi.Listener listener) {}
