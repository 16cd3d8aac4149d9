package org.guardmesh.gateway.tak;

import java.io.StringWriter;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.guardmesh.node.config.GeoReference;

/** Writes markers as events of Cursor on Target 2.0. */
final class CotEncoder {
  /** A client shows a marker as stale after this time, unless it is sent again. */
  static final Duration LIFETIME = Duration.ofSeconds(30);

  private static final String UNKNOWN_METERS = "9999999.0";
  private static final XMLOutputFactory FACTORY = XMLOutputFactory.newDefaultFactory();

  private interface DetailWriter {
    void writeDetail(XMLStreamWriter xml) throws XMLStreamException;
  }

  private CotEncoder() {}

  static String encodeMarker(Marker marker, Instant now) {
    return encodeEvent(
        marker.uid(),
        marker.kind().type,
        marker.fix(),
        marker.radiusM() == null
            ? UNKNOWN_METERS
            : String.format(Locale.ROOT, "%.1f", marker.radiusM()),
        now,
        xml -> {
          writeEmptyElement(xml, "contact", "callsign", marker.callsign());
          xml.writeStartElement("remarks");
          xml.writeCharacters(marker.remarks());
          xml.writeEndElement();
          if (marker.videoUrl() != null) {
            writeVideo(xml, marker, marker.videoUrl());
          }
        });
  }

  static String encodeDeletion(Marker marker, Instant now) {
    return encodeEvent(
        marker.uid() + "-delete",
        "t-x-d-d",
        new GeoReference.Fix(0, 0),
        UNKNOWN_METERS,
        now,
        xml -> {
          writeEmptyElement(
              xml, "link", "uid", marker.uid(), "relation", "none", "type", marker.kind().type);
          writeEmptyElement(xml, "__forcedelete");
        });
  }

  private static void writeVideo(XMLStreamWriter xml, Marker marker, URI url)
      throws XMLStreamException {
    String uid = marker.uid() + "-video";
    xml.writeStartElement("__video");
    writeAttributes(xml, "uid", uid, "url", url.toString());
    writeEmptyElement(
        xml,
        "ConnectionEntry",
        "uid",
        uid,
        "alias",
        marker.callsign(),
        "protocol",
        url.getScheme(),
        "address",
        url.getRawAuthority().replaceFirst(":\\d+$", ""),
        "port",
        String.valueOf(url.getPort()),
        "path",
        url.getRawPath(),
        "rtspReliable",
        "1");
    xml.writeEndElement();
  }

  private static String encodeEvent(
      String uid,
      String type,
      GeoReference.Fix fix,
      String radius,
      Instant now,
      DetailWriter detail) {
    Instant time = now.truncatedTo(ChronoUnit.MILLIS);
    StringWriter text = new StringWriter();
    try {
      XMLStreamWriter xml = FACTORY.createXMLStreamWriter(text);
      xml.writeStartElement("event");
      writeAttributes(
          xml,
          "version",
          "2.0",
          "uid",
          uid,
          "type",
          type,
          "how",
          "m-f",
          "time",
          time.toString(),
          "start",
          time.toString(),
          "stale",
          time.plus(LIFETIME).toString());
      writeEmptyElement(
          xml,
          "point",
          "lat",
          String.format(Locale.ROOT, "%.7f", fix.latitudeDeg()),
          "lon",
          String.format(Locale.ROOT, "%.7f", fix.longitudeDeg()),
          "hae",
          UNKNOWN_METERS,
          "ce",
          radius,
          "le",
          UNKNOWN_METERS);
      xml.writeStartElement("detail");
      detail.writeDetail(xml);
      xml.writeEndDocument();
      xml.close();
    } catch (XMLStreamException exception) {
      throw new IllegalStateException("writing XML to a string failed", exception);
    }
    return text + "\n";
  }

  private static void writeEmptyElement(XMLStreamWriter xml, String name, String... namesAndValues)
      throws XMLStreamException {
    xml.writeEmptyElement(name);
    writeAttributes(xml, namesAndValues);
  }

  private static void writeAttributes(XMLStreamWriter xml, String... namesAndValues)
      throws XMLStreamException {
    for (int index = 0; index < namesAndValues.length; index += 2) {
      xml.writeAttribute(namesAndValues[index], namesAndValues[index + 1]);
    }
  }
}
