import { echo } from "../../echo.js";

export const POST = async (request) => new Response(await echo(await request.json()));
