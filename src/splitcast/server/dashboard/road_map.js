// A schematic map of detectors and roads. It has no background tiles, which would be outside assets.

import { createElement } from "./dom.js";
import { isUnusual } from "./deviation.js";
import { isSuspect } from "./terms.js";

export class RoadMap {
  #layers = new Map(); // by detector id: its marker, then the roads that lead to it
  #levels = new Map();
  #selection;

  // `positions` maps detector ids to [latitude, longitude]; `links` are [from id, to id].
  // `describeDetector` returns the lines of a tooltip.
  constructor(element, positions, links, { describeDetector, selectDetector, radius }) {
    // One finger and the wheel scroll the page; two fingers, or the wheel after a click, move the map.
    const gestures = { dragging: !L.Browser.mobile, scrollWheelZoom: false };
    this.map = L.map(element, { attributionControl: false, zoomSnap: 0, maxZoom: 19, ...gestures });
    this.map.on("focus", () => this.map.scrollWheelZoom.enable());
    this.map.on("blur", () => this.map.scrollWheelZoom.disable());
    const bounds = L.latLngBounds([...positions.values()]);
    const fitBounds = () =>
      this.map.invalidateSize().fitBounds(bounds, { padding: [32, 24], animate: false });
    fitBounds();
    L.control.scale({ imperial: false }).addTo(this.map);
    this.map.createPane("detectors");
    this.map.createPane("findings").style.zIndex = 620; // above the labels, and below the tooltips
    for (const [id, position] of positions) {
      const marker = L.circleMarker(position, { radius, className: "detector", pane: "detectors" });
      const listLines = () => describeDetector(id).map((line) => createElement("div", {}, line));
      marker.bindTooltip(() => createElement("div", {}, ...listLines()));
      marker.on("click", () => selectDetector(id));
      this.#layers.set(id, [marker.addTo(this.map)]);
      marker.getElement().tabIndex = -1; // the table offers every detector to the keyboard
    }
    for (const link of links.filter((ids) => ids.every((id) => positions.has(id)))) {
      const line = L.polyline(
        link.map((id) => positions.get(id)),
        { className: "road", interactive: false },
      );
      this.#layers.get(link[1]).push(line.addTo(this.map));
      // Opposite carriageways would cover each other, so each moves to its right by a few pixels.
      const [start, end] = line.getLatLngs().map((position) => this.map.project(position, 20));
      const direction = end
        .subtract(start)
        .multiplyBy((radius + 0.5) / (end.distanceTo(start) || 1));
      const translate = `${-direction.y}px ${direction.x}px`;
      line.getElement().style.translate = translate;
      for (const id of link) this.#layers.get(id)[0].getElement().style.translate ||= translate;
    }
    const ring = {
      radius: radius + 6,
      className: "selection",
      interactive: false,
      pane: "detectors",
    };
    this.#selection = L.circleMarker(bounds.getCenter(), ring);
    this.radius = radius;
    this.resizeObserver = new ResizeObserver(fitBounds);
    this.resizeObserver.observe(element);
  }

  showDeviations(deviations) {
    for (const [id, deviation] of deviations) {
      const layers = this.#layers.get(id);
      const hasFault = deviation.level !== "closed" && deviation.flags.some(isSuspect);
      if (!layers || this.#levels.get(id) === deviation.level + hasFault) continue;
      this.#levels.set(id, deviation.level + hasFault);
      this.#moveMarker(layers[0], isUnusual(deviation) || hasFault ? "findings" : "detectors");
      layers[0].setRadius(this.radius + (isUnusual(deviation) ? 2.5 : 0));
      layers[0].getElement().classList.toggle("flagged", hasFault);
      for (const layer of layers) {
        layer.getElement().dataset.level = deviation.level;
        if (isUnusual(deviation) || hasFault) layer.bringToFront();
      }
    }
  }

  // Leaflet creates a new element for the marker.
  #moveMarker(marker, pane) {
    if (marker.options.pane === pane) return;
    const { translate } = marker.getElement().style;
    L.setOptions(marker.remove(), { pane });
    const element = marker.addTo(this.map).getElement();
    [element.tabIndex, element.style.translate] = [-1, translate];
  }

  showSelection(id) {
    const marker = this.#layers.get(id)?.[0];
    if (!marker) return void this.#selection.remove();
    this.#selection.setLatLng(marker.getLatLng()).addTo(this.map);
    this.#selection.getElement().style.translate = marker.getElement().style.translate;
  }

  remove() {
    this.resizeObserver.disconnect();
    this.map.remove();
  }
}
