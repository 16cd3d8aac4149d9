// Validates each line of the standard input as a Cursor on Target event, and prints it as GeoJSON.
import process from "node:process";
import { createInterface } from "node:readline";
import CoT from "@tak-ps/node-cot";

for await (const line of createInterface({ input: process.stdin })) {
  const event = new CoT(line);
  const deletedUid = event.raw.event.detail?.link?._attributes?.uid;
  console.log(JSON.stringify({ ...event.to_geojson(), deletedUid }));
}
