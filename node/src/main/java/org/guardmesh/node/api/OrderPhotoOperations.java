package org.guardmesh.node.api;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.service.photo.OrderPhotoService;
import org.guardmesh.node.loop.EventLoop;

/** The API's operations on the photos of orders. */
record OrderPhotoOperations(OrderPhotoService photos, EventLoop loop) {
  private static final int MAX_TIMEOUT_MS = 10_000;

  static PhotoId readPhotoId(Request request) throws ApiException {
    PhotoId id = PhotoId.parse(request.getString("photo"));
    if (id == null) {
      throw request.createValueError("photo", "the 32 hexadecimal digits from add_order_photo");
    }
    return id;
  }

  void addTo(Operations operations) {
    operations.addImmediate(
        "add_order_photo",
        "POST /order-photos",
        List.of("jpeg"),
        request -> Json.createObject("photo", photos.addPhoto(request.getBase64("jpeg")).hex()));
    operations.add(
        "get_order_photo", "GET /order-photos", List.of("photo", "timeout_ms"), this::readPhoto);
  }

  private void readPhoto(Request request, Consumer<Map<String, ?>> reply)
      throws ApiException, RefusedException {
    photos.readPhoto(
        readPhotoId(request),
        1000 * request.getLong("timeout_ms", 0, MAX_TIMEOUT_MS, 0),
        // A reply can start the connection's next request, which must not run inside the protocol.
        photo -> loop.execute(() -> reply.accept(EvidenceOperations.formatBytes("jpeg", photo))));
  }
}
