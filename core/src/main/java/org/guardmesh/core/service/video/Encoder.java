package org.guardmesh.core.service.video;

/** The requests that a camera's client answers. */
record Encoder(Runnable keyframeRequest, Runnable previewRequest) {}
