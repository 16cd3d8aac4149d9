package org.guardmesh.core.service.photo;

import java.util.LinkedHashMap;
import java.util.Map;
import org.guardmesh.core.service.footage.FootageService;
import org.guardmesh.core.transport.coding.ErasureCode;

/** The distinct symbols of one photo that have arrived. Nothing in them is verified yet. */
final class SymbolSet {
  private final Map<Integer, byte[]> dataByIndex = new LinkedHashMap<>();

  /** The largest photo's until a symbol arrives. */
  private int photoBytes = FootageService.MAX_PHOTO_BYTES;

  /** Adds {@code symbol}, or returns false if it contradicts the length in the earlier ones. */
  boolean addSymbol(PhotoSymbol symbol) {
    if (!dataByIndex.isEmpty() && symbol.photoBytes() != photoBytes) {
      return false;
    }
    photoBytes = symbol.photoBytes();
    dataByIndex.putIfAbsent(symbol.index(), symbol.data());
    return true;
  }

  int countMissing() {
    return PhotoSymbol.countSourceSymbols(photoBytes) - dataByIndex.size();
  }

  /** Returns the photo, once no symbol is missing. */
  byte[] decodePhoto() {
    return ErasureCode.decode(
        dataByIndex.values().toArray(new byte[0][]),
        dataByIndex.keySet().stream().mapToInt(Integer::intValue).toArray(),
        photoBytes);
  }
}
