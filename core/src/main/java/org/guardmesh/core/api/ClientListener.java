package org.guardmesh.core.api;

import org.guardmesh.core.routing.PingApi;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.staff.RosterListener;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.voice.VoiceApi;

/** Events for the device's clients. A listener must not call the protocol from these methods. */
public interface ClientListener
    extends AlertApi.Listener,
        VideoApi.Listener,
        VoiceApi.Listener,
        PingApi.Listener,
        RosterListener {}
