"use client";
import { useEffect } from "react";
import { echo } from "../echo.js";

export default function Page() {
  useEffect(() => void Object.assign(window, { echo }), []);
  return <p>Ready</p>;
}
