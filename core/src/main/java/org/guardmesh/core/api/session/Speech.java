package org.guardmesh.core.api.session;

import org.guardmesh.core.service.voice.VoiceFrame;

/** A voice frame for the device's clients. {@code talkgroup} has the venue's spelling. */
record Speech(int source, String talkgroup, boolean isAllCall, VoiceFrame frame) {}
