// Opens the page for the device's role.
import { connectToNode } from "./ui/startup.js";

const { device } = await connectToNode();
location.replace((device.role === "screen" ? "wall.html" : "handheld.html") + location.search);
